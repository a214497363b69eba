"""If a restore is made on a node that missed another, "a ledger that has several voters goes on, and the nodes of one with a single voter stop" (docs/backup.md).

Sites a, b and c restore a backup while d is down, and confirm a load. While they are out of reach, d's operator restores, starts the node, stops it
and restores again. The load must stay once all four meet.
"""
import shutil

from plain import plain
from restoring import answer
from trial import eventually, verdict

with plain("a/1", "b/1", "c/1", "d/1") as c:
    def restore(node):
        c.must("restore", c.root / "backup", "--config", c.folder(node) / "node.yaml")

    def start_three():
        for node in three:
            c.start(node)
        eventually(lambda: "3 of 3 voters" in c.run("doctor", "--skip-jobs")[1], "three sites served the restore")

    def ended():
        return [node for node, process in c.running.items() if process.poll() is not None]

    def overruled(node):
        return any((c.folder(node) / "data").glob("ledger.before-restore-*"))

    three = "b/1", "a/1", "c/1"
    c.load("a", "t", [1])
    c.must("backup", c.root / "backup")
    c.stop()
    for node in c.nodes:
        shutil.rmtree(c.folder(node) / "data" / "ledger", ignore_errors=True)
    restore("b/1")
    start_three()
    c.load("a", "t", [10])
    c.stop()

    restore("d/1")
    c.start("d/1")
    eventually((c.folder("d/1") / "data/ledger/marks").exists, "d's member ran")
    c.stop()
    restore("d/1")
    start_three()
    c.start("d/1")
    eventually(lambda: "d/1" in ended() or all(map(overruled, three)), "one of the two ledgers gave way")
    eventually(lambda: c.run("sql", "SELECT 1")[0] == 0, "a job ran")
    seen = answer(c, "SELECT sum(k) FROM t")
    verdict(seen[1] == ["11"], f"the sum was 11, and once d had started the query gave {seen}; these nodes had stopped: {ended()}")
