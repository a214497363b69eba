"""M2742: `--append` refuses a spool's new file if its first row is the only row of any earlier file, and no flag loads it."""
from plain import plain
from trial import verdict

with plain("east/a") as c:
    def nights(table, *batches):
        (top := c.root / table).mkdir()
        codes = []
        for night, rows in enumerate(batches):
            (path := top / f"batch{night}.csv").write_text("product,sold\n" + rows)
            codes.append(c.run("load", table, top, "--append", site="east")[0])
            path.unlink()
        assert None not in codes
        return codes

    assert nights("control", "apple,1\n", "fig,1\n", "pear,2\napple,1\n") == [0, 0, 0]
    codes = nights("sales", "apple,1\n", "fig,1\n", "apple,1\npear,2\n")
    verdict(codes == [0, 0, 0], f"the three nights' loads exit with {codes}")
