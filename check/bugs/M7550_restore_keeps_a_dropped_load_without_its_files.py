"""After a backup, site b loads a bad day, and an administrator drops it at once. Its files are deleted. Then the ledger is restored.

The load is still in b's log, so the site publishes it into the restored table, without its files. Every job that reads the table then fails for lost rows.
The table should be as the backup had it, or jobs should wait with a debt that `braid forgo` ends. The control's load is not dropped.
"""
from operating import restore, write
from plain import plain
from restoring import stored
from trial import eventually, verdict

with plain("a/1", "b/1", "c/1") as c:
    def load(table, day, k):
        c.must("load", table, write(c, f"{table}/day={day}/{k}.csv", [k]), site="b")

    def rows(table):
        eventually(lambda: c.run("forgo", table, site="b")[0] == 0, "site b's log served")
        code, out, why = c.answer_or_wait(f"SELECT 'rows: ' || string_agg(k::VARCHAR, ' ' ORDER BY k) || ';' AS found FROM {table}")
        return why if code else out[out.index("rows: "):].split(";")[0]

    for table in "control", "scans":
        load(table, "2027-01-04", 0)
    c.must("backup", c.root / "backup")
    load("control", "2027-01-05", 2)  # other bytes, since a node finds a file by its hash
    before = stored(c, "load-")
    load("scans", "2027-01-05", 1)
    files = stored(c, "load-") - before
    assert files
    c.must("drop", "--table", "scans", "--partition", "day=2027-01-05")
    c.until(lambda: not files & stored(c), 45)  # Keeping them gives no sign, and would be right.
    restore(c, "a/1", c.root / "backup")
    assert (control := rows("control")) in ("rows: 0", "rows: 0 2"), control
    found = rows("scans")
verdict(found in ("rows: 0", "rows: 0 1"), f"the restored table gave: {found}")
