"""Twelve followers (`braid load --follow`) ship to a site of four nodes. The nodes are restarted one at a time, as docs/maintenance.md says.

Afterwards all followers talk to one node, and stay there while the other three are idle. They should spread out again.
After a power cut at a site of 70 machines, 466 of 804 shippers stayed on one node, whose loads then took 15 to 20 s instead of 1.
The control is the same followers before the restarts, when they are spread over the nodes.
"""
import collections
import itertools
import os
import re
import signal
import subprocess
import threading

from plain import plain
from trial import BRAID, eventually, verdict

NODES, FOLLOWERS = [f"a/{n}" for n in range(1, 5)], 12

with plain(*NODES) as c:
    c.load("a", "t", [-1])
    folders = [c.root / "spools" / str(n) for n in range(FOLLOWERS)]
    followers, over = [], threading.Event()

    def write():
        for n in itertools.count():
            (folders[n % FOLLOWERS] / ".new").write_text(f"k\n{n}\n")
            (folders[n % FOLLOWERS] / ".new").rename(folders[n % FOLLOWERS] / f"{n}.csv")
            if over.wait(0.25):
                return

    def spread():
        """How many followers have a connection to each node."""
        lines = subprocess.run(["ss", "-tnpH", "state", "established"], capture_output=True, text=True, check=False).stdout.splitlines()
        pairs = {(node, f.pid) for line in lines for f in followers for node, address in c.nodes.items() if f"pid={f.pid}," in line and line.split()[3] == address}
        return collections.Counter(node for node, _ in pairs)

    def is_spread(seen):
        return sum(seen.values()) >= FOLLOWERS and max(seen.values()) <= 0.8 * sum(seen.values())

    def rows():
        code, lines, _ = c.sql("SELECT count(*) FROM t", site="a")
        return int(lines[0]) if code == 0 else 0

    for n, folder in enumerate(folders):
        folder.mkdir(parents=True)
        words = ["load", "t", "--follow", folder, "--every", "1s", "--workers", "1", "--state", c.root / f"state{n}", "--loader", f"f{n}", "--profile", c.root / "a.yaml"]
        followers.append(subprocess.Popen([BRAID, *words], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, start_new_session=True))
    (writer := threading.Thread(target=write)).start()
    try:
        eventually(lambda: sum(spread().values()) >= FOLLOWERS, "every follower had connected")
        before = spread()
        assert is_spread(before), before
        for node in NODES:
            c.running[node].terminate()
            c.running.pop(node).wait()
            eventually(lambda: sum(spread().values()) >= FOLLOWERS, "the followers had found other nodes")
            c.start(node)
            eventually(lambda node=node: re.search(rf"{node}\s+up", c.run("nodes", site="a")[1]), "the node was up")
            c.settle("a")
        had = rows()
        c.until(lambda: is_spread(spread()), 120)
        after = spread()
        assert rows() > had and sum(after.values()) >= FOLLOWERS, "the followers had stopped loading"
    finally:
        over.set()
        writer.join()
        for follower in followers:
            os.killpg(follower.pid, signal.SIGKILL)
    verdict(is_spread(after), f"followers at each node: {dict(before)} at first, and {dict(after)} up to two minutes after the last restart")
