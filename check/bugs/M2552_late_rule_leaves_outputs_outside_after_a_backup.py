"""A residency rule that is declared late "moves outputs in": "Repeat it until it lists no outputs" (docs/residency.md; promises 46 and 46c).

A table has a copy outside the region, and a backup is taken. Once the declaration lists no outputs, that copy must go, or the command must say that
a backup holds it there. The control is a table that was made after the backup.
"""
import re

from plain import plain
from restoring import await_sweeps, stored
from trial import eventually, verdict

with plain("a/1", "b/1", "c/1") as c:
    def site_of(path):
        return path.relative_to(c.root).parts[0][0]

    c.load("a", "customers", ["ann@example.net", "bob@example.net"])
    # An output's sites go by the links' measured rates, so only a rule makes sure that both tables have a copy at c.
    outside = "c"
    c.must("declare", "customers", "--stay-in", "a,c")
    c.must("sql", "CREATE TABLE mailing AS FROM customers", site="a")
    held = stored(c, "job-")
    c.must("backup", c.root / "backup")
    c.must("sql", "CREATE TABLE control AS SELECT k, 1 AS n FROM customers", site="a")
    control = {path for path in stored(c, "job-") - held if site_of(path) == outside}
    assert control and outside in map(site_of, held)
    c.must("declare", "customers", "--end-stay-in")

    rule = "declare", "customers", "--stay-in", "a,b"
    eventually(lambda: "outputs at other sites" not in c.must(*rule), "the declaration listed no outputs")
    eventually(lambda: not control & stored(c), "the control's copy left the site")
    await_sweeps(c)

    def left():
        return [path for path in held & stored(c) if site_of(path) == outside]

    c.until(lambda: not left(), 20)
    said = c.must(*rule)
    verdict(not left() or re.search("`braid backup|new backup", said), f"site {outside} has {len(left())} restricted files, and the declaration says {said!r}")
