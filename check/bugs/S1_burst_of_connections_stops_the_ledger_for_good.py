"""A node that runs out of file descriptors for a moment goes on once it has them again (promises 20, 22 and 84).

The nodes run under Linux's own default limit of 4,096 open files, as they do without the shipped unit. For six seconds two of three nodes get
more idle connections than that, from a caller with no token. When those have gone, the cluster should answer again by itself.
The control has 3,000 connections.
"""
import resource
import socket
import time

from plain import Plain, plain
from signs import PATIENCE
from trial import BRAID, verdict

resource.setrlimit(resource.RLIMIT_NOFILE, (12000, 12000))
start = Plain.start
Plain.start = lambda c, node: start(c, node, ("prlimit", "--nofile=1024:4096", BRAID))


def answer_after_a_burst(c, connections):
    held = []
    for node in ("a/1", "b/1"):
        host, port = c.nodes[node].split(":")
        for _ in range(connections):
            held.append(socket.socket())
            held[-1].setblocking(False)
            held[-1].connect_ex((host, int(port)))
    time.sleep(6)
    for connection in held:
        connection.close()
    return c.until(lambda: c.sql("SELECT sum(k) FROM t", site="c", limit=20)[1], PATIENCE)


with plain("a/1", "b/1", "c/1") as c:
    c.load("c", "t", [1, 2, 3])
    assert answer_after_a_burst(c, 3000) == ["6"]
    c.settle()
    rows = answer_after_a_burst(c, 4500)
    quorum = [line for line in c.run("doctor", site="c")[1].splitlines() if line.startswith("quorum")]
    blamed = [node for node in c.nodes if "its log is missing" in (c.folder(node) / "log").read_text()]
    verdict(rows == ["6"], f"after the burst the query gives {rows}; {blamed} say that their log is missing; the doctor says {quorum}")
