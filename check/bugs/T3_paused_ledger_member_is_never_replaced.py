"""A ledger member that is silent for 5 s is replaced (promise 35), `doctor` exits with 0 only if all is well (96), and three sites go on without any one (22).

Site b has two nodes. The process of its voter is paused, and its node runs on. After 40 s site c is lost. By then b should have a working voter again, so a query
on a's rows should finish. The control pauses the voter's whole node.
"""
import os
import re
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from plain import plain
from trial import verdict


def member_of(node):
    children = [pid for listed in Path(f"/proc/{node.pid}/task").glob("*/children") for pid in listed.read_text().split()]
    return next(int(pid) for pid in children if b"ledger-member" in Path(f"/proc/{pid}/cmdline").read_bytes())


def play(member_alone):
    with plain("a/1", "b/1", "c/1", "b/2") as c:
        c.load("a", "t", [1])
        voter = c.running[c.until(lambda: re.search(r"(b/\d).* voter", c.must("nodes")))[1]]
        if member_alone:
            os.kill(member_of(voter), signal.SIGSTOP)
        else:
            os.killpg(voter.pid, signal.SIGSTOP)
        time.sleep(40)
        code, said, _ = c.run("doctor", site="a")
        quorum = re.search(r"quorum\s+(.*)", said)[1]
        c.stop("c/1")
        rows = c.sql("SELECT count(*) FROM t", site="a", limit=45)[1]
        return rows == ["1"], f"40 s after the pause `doctor` exits with {code} and says `{' '.join(quorum.split())}`; without c the query gives {rows or 'nothing in 45 s'}"


with ThreadPoolExecutor() as both:
    control, seen = both.map(play, [False, True])
assert control[0], control
verdict(*seen)
