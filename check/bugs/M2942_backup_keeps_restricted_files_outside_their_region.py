"""A residency rule that is declared late moves outputs into its region (promise 46), and a backup can still be restored whole.

A backup is taken while a table is at c and d. Those copies must go once the table has moved to a and b, of which the backup knows nothing.
"""
from plain import plain
from restoring import await_sweeps, restore_backup, stored
from trial import eventually, verdict

with plain("a/1", "b/1", "c/1", "d/1") as c:
    c.load("c", "customers", ["ann@example.net"])
    c.must("declare", "customers", "--stay-in", "c,d")  # or the copy's site would go by the links' measured rates
    c.must("sql", "CREATE TABLE mailing AS FROM customers", site="c")
    outside = stored(c, "job-")
    assert {path.relative_to(c.root).parts[0][0] for path in outside} == {"c", "d"}, outside
    c.must("backup", c.root / "backup")
    c.must("declare", "customers", "--end-stay-in")
    eventually(lambda: "outputs at other sites" not in c.must("declare", "customers", "--stay-in", "a,b"), "the table had moved")
    await_sweeps(c)
    gone = c.until(lambda: not outside & stored(c), 60)
    restore_backup(c)
    rows = c.sql("SELECT max(k) FROM mailing", site="c", limit=240)
    verdict(gone and rows[1] == ["ann@example.net"], f"the restricted files left c and d: {gone}; after the restore the table gives {rows}")
