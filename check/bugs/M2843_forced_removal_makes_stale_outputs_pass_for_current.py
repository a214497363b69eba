"""An output is stale once its input has gained or lost rows, and `get` and `jobs --stale` say so (docs/monitoring.md).

The job "wrong" read rows of d that were then corrected, and "whole" read the correction. Site d is removed by force.
The controls: "wrong" is stale before that, and so is a job on a table from which `drop --site d` took the same rows.
"""
from plain import plain
from trial import eventually, verdict

DAY = "day=2024-01-04"

with plain("a/1", "b/1", "c/1", "d/1") as c:

    def stale():
        return {line.split()[1] for line in c.must("jobs", "--stale").splitlines()[1:]}

    for table in "scans", "other":
        c.load("a", table, [1], DAY)
        c.load("d", table, [999], DAY)
    c.must("submit", "--wait", "--name", "control", "SELECT sum(k) FROM other")
    c.must("drop", "--table", "other", "--site", "d")
    c.must("submit", "--wait", "--name", "wrong", "SELECT sum(k) FROM scans")
    c.load("d", "scans", [10], DAY, "--replace")
    c.must("submit", "--wait", "--name", "whole", "SELECT sum(k) FROM scans")
    eventually(lambda: stale() == {"control", "wrong"}, "the controls were stale")

    eventually(lambda: c.run("remove", "d", "--force")[0] == 0, "d was removed")
    assert c.sql("SELECT sum(k) FROM scans", limit=100)[1] == ["1"]
    listed, got = stale(), c.run("get", "wrong", c.root / "got")
    verdict(listed == {"control", "wrong", "whole"}, f"the stale outputs are {listed}, and `get wrong` gave {got}")
