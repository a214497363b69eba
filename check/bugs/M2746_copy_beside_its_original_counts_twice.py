"""M2746: `--append --skip-loaded` adds a small file's copy or hard link beside its original, and a renamed Parquet file of 100,000 sorted
rows."""
from plain import plain
from trial import duck, verdict

with plain("east/a") as c:
    def load(table):
        assert c.run("load", table, c.root / table, "--append", "--skip-loaded", site="east")[0] in (0, 3)
        return int(c.must("sql", "--format", "csv", "--allow-partial", f"SELECT count(*) FROM {table}").splitlines()[1])

    def linked(table, rows):
        (top := c.root / table).mkdir()
        (top / "a.csv").write_text("k\n" + "".join(f"{k}\n" for k in range(rows)))
        assert load(table) == rows
        (top / "latest.csv").hardlink_to(top / "a.csv")
        return load(table)

    def renamed(table, value):
        (old := c.root / table / "p=1").mkdir(parents=True)
        duck(f"COPY (SELECT {value} AS k FROM range(100000)) TO '{old}/a.parquet'")
        assert load(table) == 100000
        new = old.rename(old.with_name("p=2"))
        duck(f"COPY (SELECT -1::BIGINT AS k) TO '{new}/b.parquet'")
        return load(table)

    assert (linked("large", 1000), renamed("varied", "range")) == (1000, 100001)
    seen = linked("small", 10), renamed("sorted", "range // 5000")
    verdict(seen[0] == 10 and seen[1] <= 100001, f"the tables have {seen} rows, of 10 and 100001")
