"""`--skip-loaded` passes over a file that the table has, also beside `--append`. The control's file is large."""
import shutil

from plain import plain
from trial import verdict

with plain("a/1") as c:
    def rows_after_a_copy(table, rows):
        (top := c.root / table).mkdir()
        (top / "a.csv").write_text("k\n" + "".join(f"{k}\n" for k in range(rows)))
        c.must("load", table, top)
        shutil.copy(top / "a.csv", top / "latest.csv")
        assert c.run("load", table, top, "--append", "--skip-loaded", limit=180)[0] in (0, 3)
        return int(c.must("sql", "--format", "csv", "--allow-partial", f"SELECT count(*) FROM {table}").splitlines()[1])

    assert rows_after_a_copy("large", 1000) == 1000
    seen = rows_after_a_copy("small", 10)
    verdict(seen == 10, f"the table has {seen} rows, of 10")
