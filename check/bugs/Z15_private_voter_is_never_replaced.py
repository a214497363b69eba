"""The ledger replaces a member whose disk is empty (promise 22), so that the wait before the next disk ends (docs/operators.md).

a/2 votes, and is private. Here that is because --private was forgotten and is added to its configuration; a private node also gets a vote if it
leads its site. Its disk is replaced. The doctor should then pass. In the control a/2 stays open.
"""
import re
import shutil
import time
from concurrent.futures import ThreadPoolExecutor

from plain import plain
from signs import PATIENCE
from trial import verdict


def play(private):
    with plain("a/1", "b/1", "c/1", "a/2", "b/2") as c:
        assert c.until(lambda: "5 of 5 voters" in c.run("doctor")[1], PATIENCE)
        c.stop("a/2")
        with open(c.folder("a/2") / "node.yaml", "a") as config:
            config.write("private: true\n" * private)
        c.start("a/2")
        time.sleep(3)
        c.settle()

        c.stop("a/2")
        shutil.rmtree(c.folder("a/2") / "data")
        assert c.until(lambda: re.search(r"a/1 .* lead", c.run("nodes")[1]))
        c.start("a/2")
        time.sleep(3)
        return c.until(lambda: c.run("doctor")[0] == 0, PATIENCE), " ".join(re.search(r"a/2 .*", c.run("nodes")[1])[0].split())


with ThreadPoolExecutor() as both:
    control, (passed, line) = both.map(play, [False, True])
assert control[0], control
verdict(passed, f"the doctor passes: {passed}; `braid nodes` has {line}")
