"""Site c first loads a table after the newest backup. The ledger is restored, and c's node is the last to be started, as step 3 of docs/backup.md allows.

Until then, jobs finish without c's confirmed rows, and give no warning. They should wait or warn.
In the control, c had loaded the table once before the backup, and jobs wait for it.
"""
from operating import restore, write
from plain import plain
from trial import verdict

with plain("a/1", "b/1", "c/1") as c:
    def load(table, site, k):
        c.must("load", table, write(c, f"{table}/{k}.csv", [k]), site=site)

    def count(table, limit):
        return c.sql(f"SELECT count(*) FROM {table} WHERE k = 100", limit=limit)

    load("control", "c", 1)
    for table in "control", "scans":
        load(table, "a", 0)
    c.must("backup", c.root / "backup")
    for table in "control", "scans":
        load(table, "c", 100)
        assert count(table, 180)[1] == ["1"]
    restore(c, "a/1", c.root / "backup", nodes=["a/1", "b/1"])
    assert c.sql("SELECT 1", limit=180)[0] == 0
    code, rows, said = count("scans", 30)
    assert (control := count("control", 10))[0] != 0, control
verdict(code != 0 or "site c" in said, f"c had confirmed 1 row; while it was still stopped, the restored cluster counted {rows}, and said {said!r}")
