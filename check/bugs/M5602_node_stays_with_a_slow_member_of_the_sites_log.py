"""One of the three voters of a site's log gets a slow disk, on which a sync takes 0.6 s. The other two are sound, and the log commits at full speed.

A node that is no voter goes on sending all its calls to the slow one, however many time out. A load through that node fails after its minute
with "the log of site a did not answer; most of its voters must be up". It should turn to a sound voter, and the load should succeed.
A large site's profiles name only such nodes. The control has the same slow disk, and loads through a node that uses a sound voter.
"""
import os
import re
import subprocess
import threading
import time
from pathlib import Path

from plain import plain
from trial import detach, eventually, verdict

os.environ["BRAID_LOG"] = "debug"  # only to learn which voter each node uses
NODES = [f"a/{n}" for n in range(1, 7)]
SYNC_S = 0.6


def member_of(c, node):
    return re.findall(r"site log: using a member.*?member=(\S+)", (c.folder(node) / "log").read_text())[-1]


def voters(c):
    found = re.search(r"in its log on ((?:a/\d ?)+)", c.run("doctor", "--skip-jobs")[1])
    return found[1].split() if found else []


def only(c, node):
    """Writes a profile that names one node, and gives its name."""
    text = re.sub(r"addresses:\n(?:\s*- .*\n)+", f"addresses:\n- {c.nodes[node]}\n", (c.root / "a.yaml").read_text())
    (c.root / f"{node[2:]}.yaml").write_text(text)
    return node[2:]


def load(c, through, loader):
    n = next(c.serial)
    (path := c.root / "files" / str(n) / f"{n}.csv").parent.mkdir(parents=True)
    path.write_text(f"k\n{n}\n")
    began = time.time()
    code, _, error = c.run("load", "t", path, "--loader", loader, site=through, limit=150)
    return code, round(time.time() - began, 1), error[:140]


def slow_disk(c, node):
    """Delays every sync of a node and of its children."""
    pid = c.running[node].pid
    pids = [pid, *(child for task in Path(f"/proc/{pid}/task").iterdir() for child in (task / "children").read_text().split())]
    words = ["strace", "-f", "-qq", "-o", "/dev/null", "-e", "trace=fsync,fdatasync", "-e", f"inject=fsync,fdatasync:delay_enter={int(SYNC_S * 1e6)}"]
    tracer = subprocess.Popen([*words, *(f"-p{p}" for p in pids)], stderr=subprocess.DEVNULL)
    eventually(lambda: "TracerPid:\t0" not in Path(f"/proc/{pid}/status").read_text(), "strace was attached")
    return tracer


with plain(*NODES) as c:
    c.load("a", "t", [-1])
    eventually(lambda: len(voters(c)) == 3, "the log had three voters")
    seated = voters(c)
    for node in NODES:
        assert load(c, only(c, node), "first")[0] == 0
    sound, entry = [node for node in NODES if node not in seated][:2]
    for _ in range(40):  # a node takes the voter that answers first, and a/1 leads the log
        if (slow := member_of(c, entry)) not in ("a/1", member_of(c, sound)):
            break
        c.stop(entry)
        c.start(entry)
        assert load(c, only(c, entry), "first")[0] == 0
    else:
        raise AssertionError("the node never chose another voter")
    over, others = threading.Event(), []

    def ship(n):
        while not over.wait(0.5):
            others.append(load(c, only_sound, f"other{n}"))

    only_sound = only(c, sound)
    shippers = [threading.Thread(target=ship, args=(n,)) for n in range(3)]
    tracer = slow_disk(c, slow)
    try:
        for shipper in shippers:
            shipper.start()
        eventually(lambda: len(others) >= 12, "the other shippers had loaded")
        control = load(c, only_sound, "control")
        print("control:", control)
        assert control[0] == 0, control
        seen = load(c, only(c, entry), "tried")
    finally:
        over.set()
        detach(tracer)
        for shipper in shippers:
            shipper.join()
    verdict(seen[0] == 0 and seen[1] < 30, f"with {slow} slow, a load through {sound} took {control[1]} s; through {entry}, which now uses {member_of(c, entry)}: {seen}")
