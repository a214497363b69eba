"""A backup is taken while a/2 drains. The drain is undone, and later that backup is restored. `braid nodes` shows a/2 in service, and the doctor
finds nothing. Then its neighbour a/1 is drained.

Either a/2 is in service, and then loads and that drain should work; or it is draining, and the drain of a/1 should be refused.
The control is the same with a backup from before a/2 was drained.
"""
import json
import shutil

from plain import plain
from trial import verdict


def play(backup):
    with plain("a/1", "a/2", "b/1", "c/1") as c:
        shutil.copy(c.folder("a/1") / "authority.key", c.folder("b/1"))  # the second signer
        c.load("a", "t", range(10))
        c.must("backup", c.root / "before")
        c.must("drain", "a/2")
        c.must("backup", c.root / "during")
        c.must("drain", "a/2", "--undo")
        for node in c.nodes:  # each has saved the undoing
            saved = c.folder(node) / "peers.json"
            assert c.until(lambda saved=saved: [d["Standing"] for d in json.loads(saved.read_text())["Decrees"] or []] == [0])
        c.stop()
        c.must("restore", c.root / backup, "--config", c.folder("b/1") / "node.yaml")
        for node in ("b/1", "a/1", "a/2", "c/1"):
            c.start(node)
        c.settle()
        drained = c.run("drain", "a/1", site="b", limit=150)
        (night := c.root / "night.csv").write_text("k\n1000\n")
        return drained[0], c.run("load", "t", night, site="a", limit=90)[0], drained[2].splitlines()[-1:]


assert (control := play("before"))[:2] == (0, 0), ("the control failed", control)
drained, loaded, said = play("during")
verdict(drained in (0, 3) and loaded == 0, f"the drain gave {drained} and the load {loaded}, where None is no end; the drain said {said}")
