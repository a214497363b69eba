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
    c.must("sql", "CREATE TABLE mailing AS FROM customers", site="a")
    held = stored(c, "job-")
    c.must("backup", c.root / "backup")
    outside = max(map(site_of, held))
    for n in range(100):  # until one has a copy at the same site
        c.must("sql", f"CREATE TABLE control{n} AS SELECT k, {n} AS n FROM customers", site=outside)
        if control := {path for path in stored(c, "job-") - held if site_of(path) == outside}:
            break
    assert control and outside != "a"

    rule = "declare", "customers", "--stay-in", ",".join(sorted(set("abc") - {outside}))
    eventually(lambda: "outputs at other sites" not in c.must(*rule), "the declaration listed no outputs")
    eventually(lambda: not control & stored(c), "the control's copy left the site")
    await_sweeps(c)

    def left():
        return [path for path in held & stored(c) if site_of(path) == outside]

    c.until(lambda: not left(), 20)
    said = c.must(*rule)
    verdict(not left() or re.search("`braid backup|new backup", said), f"site {outside} has {len(left())} restricted files, and the declaration says {said!r}")
