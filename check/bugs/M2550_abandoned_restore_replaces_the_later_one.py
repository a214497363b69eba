""""The later of two restores wins whatever the clocks say" (docs/backup.md; promise 90).

The operator restores a backup at d, whose clock is two hours ahead. That site then goes dark before its node has started. So the operator restores
the same backup at b, and sites a, b and c go on and confirm a load. When d starts, that load must stay. In the control, d's clock was behind.
"""
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor

from plain import plain, with_clock
from restoring import answer
from trial import eventually, verdict


def play(hours):
    with plain("a/1", "b/1", "c/1", "d/1") as c:
        wrong = with_clock(c, hours / 24)
        c.load("a", "t", [1])
        c.must("backup", c.root / "backup")
        c.stop()
        for node in c.nodes:
            shutil.rmtree(c.folder(node) / "data" / "ledger", ignore_errors=True)
        subprocess.run([*wrong, "restore", c.root / "backup", "--config", c.folder("d/1") / "node.yaml"], check=True)
        c.must("restore", c.root / "backup", "--config", c.folder("b/1") / "node.yaml")
        for node in "b/1", "a/1", "c/1":
            c.start(node)
        eventually(lambda: "3 of 3 voters" in c.run("doctor", "--skip-jobs")[1], "three sites served the later restore")
        c.load("a", "t", [10])
        assert answer(c, "SELECT sum(k) FROM t")[1] == ["11"]

        c.start("d/1")

        def ended():
            return [node for node, process in c.running.items() if process.poll() is not None]

        def overruled(node):
            return any((c.folder(node) / "data").glob("ledger.before-restore-*"))

        eventually(lambda: "d/1" in ended() or overruled("d/1") or overruled("a/1") and overruled("c/1"), "one of the two ledgers gave way")
        eventually(lambda: c.run("sql", "SELECT 1")[0] == 0, "a job ran")
        return answer(c, "SELECT sum(k) FROM t"), ended()


with ThreadPoolExecutor() as both:
    control, (seen, stopped) = both.map(play, [-2, 2])
assert control[0][1] == ["11"], control
verdict(seen[1] == ["11"], f"the sum was 11, and once d had started the query gave {seen}; these nodes had stopped: {stopped}")
