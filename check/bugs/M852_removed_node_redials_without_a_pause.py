"""A node that was removed while it was paused must end, or at least wait between its tries to reach the others.

CONTROL=1 removes it at once, so that the decree still reaches it over an open connection.
"""
import os, signal, time
from plain import plain
from trial import *

with plain("a/1", "b/1", "c/1", "d/1") as c:
    c.load("a", "t", range(9))
    node, pause = c.running["d/1"], 0 if os.environ.get("CONTROL") else 12
    os.killpg(node.pid, signal.SIGSTOP)
    time.sleep(pause)
    assert c.until(lambda: c.run("remove", "d/1", "--force")[0] == 0)
    time.sleep(pause)
    os.killpg(node.pid, signal.SIGCONT)
    time.sleep(10)
    tries = (c.folder("d/1") / "log").read_text().count("link is reconnecting")
    verdict(node.poll() is not None or tries < 300, f"its exit code is {node.poll()}, after {tries} tries in 10 s")
