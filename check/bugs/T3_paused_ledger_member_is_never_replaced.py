"""A ledger member that is silent for 5 s is replaced (promise 35), `doctor` exits with 0 only if all is well (96), and three sites go on without any one (22).

Site b has two nodes. The process of its voter is paused, and its node runs on. It should be replaced or started again within 40 s. Site c is then lost, and a query
on a's rows should finish. The control pauses the voter's whole node.
"""
import os
import re
import signal
from concurrent.futures import ThreadPoolExecutor

from plain import plain
from signs import PATIENCE, members_of
from trial import verdict


def play(member_alone):
    with plain("a/1", "b/1", "c/1", "b/2") as c:
        c.load("a", "t", [1])
        voters = lambda: re.findall(r"(b/\d).* voter", c.run("nodes", site="a")[1])
        voter = c.until(voters, PATIENCE)[0]
        [member] = members_of(c, voter)
        if member_alone:
            os.kill(member, signal.SIGSTOP)
        else:
            os.killpg(c.running[voter].pid, signal.SIGSTOP)
        succeeded = lambda: member not in members_of(c, voter) or set(voters()) - {voter}
        in_time = c.until(succeeded, 40 if member_alone else PATIENCE)  # the promise is one of time
        mended = in_time and c.until(lambda: succeeded() and "3 of 3 voters" in c.run("doctor", "--skip-jobs", site="a")[1], PATIENCE)
        c.stop("c/1")
        rows = c.sql("SELECT count(*) FROM t", site="a", limit=PATIENCE)[1]
        return mended and rows == ["1"], f"b has a working voter again: {bool(mended)}; without c the query gives {rows}"


with ThreadPoolExecutor() as both:
    control, seen = both.map(play, [False, True])
assert control[0], control
verdict(*seen)
