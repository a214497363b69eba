"""A new file stands for one old file that has its name, and any other goes only with --drop-unmatched (docs/reloading.md, promise 17a).

A table without partitions gets a file each night, with the date in its name. The third night's weights are corrected, and
that file is given to --replace from a folder of corrections. The other nights must stay. In the control, only one weight has changed.
"""
from plain import plain
from trial import verdict

with plain("a/1") as c:
    def write(folder, night, corrected=0):
        folder.mkdir(parents=True, exist_ok=True)
        rows = "".join(f"{night * 1000 + i},{night},{(i + 1) * (1000 if i < corrected else 1)}\n" for i in range(100))
        (folder / f"scans-2027-01-0{night}.csv").write_text("parcel,night,weight\n" + rows)
        return folder

    def play(table, corrected):
        for night in 1, 2, 3:
            c.must("load", table, write(c.root / table / "exports", night))
        code, out, error = c.run("load", table, "--replace", write(c.root / table / "corrected", 3, corrected), limit=180)
        assert code is not None
        return c.must("sql", "--allow-partial", "--format", "csv", f"SELECT count(*) FROM {table}").split()[1], code, out or error

    assert play("control", 1)[0] == "300"
    seen = play("scans", 100)
    verdict(seen[0] == "300", seen)
