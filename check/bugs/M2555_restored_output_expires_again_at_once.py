"""A restore "finds every table and output as it was then, even if it has since been replaced, dropped, compacted or expired" (docs/backup.md; promise 40).

An output expires after a backup, which holds its files. After a restore it must be readable, also once the keeper has made a round.
The control is a named output that was dropped by hand. The policy only shortens the day for which an output without a name is kept.
"""
import json

from plain import plain
from restoring import restore_backup
from trial import eventually, verdict

with plain("a/1", "b/1", "c/1") as c:
    def get(job):
        got = c.run("get", job, "-", limit=180)
        assert got[0] is not None, got
        return got

    c.must("policy", "--unnamed", "30s", "--replaced", "2s")
    c.must("submit", "--wait", "--name", "control", "SELECT 1 AS k")
    while True:  # until the output has outlived the backup
        job = json.loads(c.must("submit", "--json", "SELECT 2 AS k").splitlines()[0])["id"]
        c.must("wait", job)
        c.must("backup", c.root / "backup")
        if get(job)[0] == 0:
            break
    c.must("drop", "control")
    eventually(lambda: "it expired" in get(job)[2], "the output expired")

    restore_backup(c)
    for _ in range(2):
        c.must("submit", "--wait", "--name", "marker", "SELECT 3 AS k")
    eventually(lambda: "a newer job took the name marker" in c.must("jobs"), "the keeper made a round")
    assert get("control")[1].split() == ["k", "1"], "the control failed"
    seen = get(job)
    verdict(seen[1].split() == ["k", "2"], f"just after the restore, `braid get` gave {seen}")
