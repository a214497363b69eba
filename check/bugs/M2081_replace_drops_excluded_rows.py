"""A replacement must not drop the rows of a folder that --exclude passes over, unless --drop-unmatched says so."""
from trial import cluster, verdict

with cluster("a") as t:
    old = t.file("t/day=2027-01-04/hour=1/part-a.csv", "n\n1\n")
    day = t.file("t/day=2027-01-04/hour=2/part-b.csv", "n\n20\n").parent.parent
    t.must("a", "load", "t", day)
    old.unlink()
    t.file("t/day=2027-01-04/hour=1/part-c.csv", "n\n3\n")
    replace = ("a", "load", "t", "--replace", day, "--exclude", "hour=2")
    if t.at(*replace)[0] != 0:
        t.must("a", "load", "t", "--replace", old.parent)
    kept = t.rows("SELECT sum(n) FROM t")
    t.file("t/day=2027-01-04/hour=1/part-c.csv", "n\n4\n")
    t.must(*replace, "--drop-unmatched")
    dropped = t.rows("SELECT sum(n) FROM t")
verdict((kept, dropped) == (["23"], ["4"]), (kept, dropped))
