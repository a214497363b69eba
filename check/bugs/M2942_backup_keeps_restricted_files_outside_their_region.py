"""A residency rule that is declared late moves outputs into its region (docs/residency.md; promise 46).

A backup is taken while a table has a copy at c. That copy must go once the table has moved. The control is that it goes after the next backup.
"""
from plain import plain
from restoring import await_sweeps, stored
from trial import eventually, verdict

with plain("a/1", "b/1", "c/1") as c:
    c.load("a", "customers", ["ann@example.net"])
    c.must("declare", "customers", "--stay-in", "a,c")  # or the copy's site would go by the links' measured rates
    c.must("sql", "CREATE TABLE mailing AS FROM customers", site="a")
    outside = {path for path in stored(c, "job-") if path.is_relative_to(c.folder("c/1"))}
    assert outside
    c.must("backup", c.root / "first")
    c.must("declare", "customers", "--end-stay-in")
    eventually(lambda: "outputs at other sites" not in c.must("declare", "customers", "--stay-in", "a,b"), "the table had moved")
    await_sweeps(c)
    gone = c.until(lambda: not outside & stored(c), 15)
    c.must("backup", c.root / "second")
    eventually(lambda: not outside & stored(c), "the next backup released the files")
    verdict(gone, f"the restricted files left c before the next backup: {gone}")
