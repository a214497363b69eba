"""A residency rule that is declared late should leave none of its table's values outside the region.

A backup is taken while a table has a copy at c, and the table is then dropped. The control is that the copy goes after the next backup.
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
    c.must("policy", "--replaced", "1s")
    c.must("sql", "DROP TABLE mailing")
    eventually(lambda: any("dropping an output" in (c.folder(node) / "log").read_text() for node in c.nodes), "the table's output was dropped")
    c.must("declare", "customers", "--end-stay-in")
    assert "new backup" in c.must("declare", "customers", "--stay-in", "a,b")
    await_sweeps(c)
    gone = not outside & stored(c)
    c.must("backup", c.root / "second")
    eventually(lambda: not outside & stored(c), "the next backup released the files")
    verdict(gone, f"the restricted files left c before the next backup: {gone}")
