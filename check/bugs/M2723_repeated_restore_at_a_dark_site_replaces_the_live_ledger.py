"""If a restore is made on a node that missed another, "a ledger that has several voters goes on, and the nodes of one with a single voter stop" (docs/backup.md).

Sites a, b and c restore a backup, and confirm a load. Site d is down meanwhile, and its operator runs `braid restore` twice before starting the node.
The load must stay. All clocks are right. In the control the command is run once.
"""
import shutil
from concurrent.futures import ThreadPoolExecutor

from plain import plain
from restoring import answer
from trial import eventually, verdict


def play(restores):
    with plain("a/1", "b/1", "c/1", "d/1") as c:
        c.load("a", "t", [1])
        c.must("backup", c.root / "backup")
        c.stop()
        for node in c.nodes:
            shutil.rmtree(c.folder(node) / "data" / "ledger", ignore_errors=True)
        c.must("restore", c.root / "backup", "--config", c.folder("b/1") / "node.yaml")
        for node in "b/1", "a/1", "c/1":
            c.start(node)
        eventually(lambda: "3 of 3 voters" in c.run("doctor", "--skip-jobs")[1], "three sites served the restore")
        c.load("a", "t", [10])
        assert answer(c, "SELECT sum(k) FROM t")[1] == ["11"]

        for _ in range(restores):
            c.must("restore", c.root / "backup", "--config", c.folder("d/1") / "node.yaml")
        c.start("d/1")

        def ended():
            return [node for node, process in c.running.items() if process.poll() is not None]

        def overruled(node):
            return any((c.folder(node) / "data").glob("ledger.before-restore-*"))

        eventually(lambda: "d/1" in ended() or all(map(overruled, ["a/1", "b/1", "c/1"])), "one of the two ledgers gave way")
        eventually(lambda: c.run("sql", "SELECT 1")[0] == 0, "a job ran")
        return answer(c, "SELECT sum(k) FROM t"), ended()


with ThreadPoolExecutor() as both:
    control, (seen, stopped) = both.map(play, [1, 2])
assert control[0][1] == ["11"], control
verdict(seen[1] == ["11"], f"the sum was 11, and once d had started the query gave {seen}; these nodes had stopped: {stopped}")
