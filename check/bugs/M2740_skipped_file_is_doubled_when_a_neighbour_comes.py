"""M2740: A small file that `--append --skip-loaded` passed over in a renamed folder is loaded a second time once another file comes beside it."""
from plain import plain
from trial import verdict

with plain("east/a") as c:
    def nights(table, rows):
        top = c.root / table
        (top / "day=2027-01-01").mkdir(parents=True)
        (top / "day=2027-01-01/a.csv").write_text("k\n" + "".join(f"{k}\n" for k in range(rows)))
        command = "load", table, top, "--append", "--skip-loaded"
        c.must(*command, site="east")
        (top / "day=2027-01-01").rename(top / "day=2027-01-02")
        c.must(*command, site="east")
        repeats = f"SELECT count(*) - count(DISTINCT k) FROM {table}"
        assert c.sql(repeats)[1] == ["0"]
        (top / "day=2027-01-02/b.csv").write_text("k\n5000\n5001\n")
        assert c.run(*command, site="east")[0] in (0, 3)
        return c.must("sql", "--format", "csv", "--allow-partial", repeats).splitlines()[1]

    assert nights("control", 1000) == "0"
    twice = nights("small", 10)
    verdict(twice == "0", f"{twice} rows count twice")
