"""A cluster that has lost power comes back when most of its voters do (promise 22), also if its machines set HTTP_PROXY.

Many do, for every service or container. Braid's nodes use no proxy between them, so the variable should change nothing.
A node that refuses to start, and names the variable, would do too. The proxy here is a closed port on loopback.
"""
import os
import socket

from plain import plain
from signs import PATIENCE
from trial import verdict

NODES = "a/1", "b/1", "c/1"


def restart(c, **variables):
    """Restarts every node with these variables, and gives a query's outcome."""
    c.stop()
    os.environ.update(variables)
    for node in NODES:
        c.start(node)
    for name in variables:  # the client never has them
        del os.environ[name]
    c.until(lambda: c.sql("SELECT sum(k) FROM t")[0] == 0, PATIENCE)
    return c.run("sql", "--format", "csv", "SELECT sum(k) FROM t", limit=PATIENCE)


for name in "HTTP_PROXY", "http_proxy", "NO_PROXY", "no_proxy":
    os.environ.pop(name, None)
with plain(*NODES) as c, socket.socket() as closed:
    closed.bind(("127.0.0.1", 0))
    assert c.until(lambda: c.run("nodes")[1].count("voter") == 3), c.run("nodes")
    c.load("a", "t", [1, 2, 3])
    control = restart(c)
    assert control[1].split()[1:] == ["6"], control

    code, rows, error = restart(c, HTTP_PROXY=f"http://127.0.0.1:{closed.getsockname()[1]}", NO_PROXY="localhost,127.0.0.1")
    logs = [(c.folder(node) / "log").read_text() for node in NODES]
    refused = all(c.running[node].poll() is not None for node in NODES) and all("HTTP_PROXY" in log for log in logs)
    verdict(rows.split()[1:] == ["6"] or refused,
            f"with HTTP_PROXY set the query exits with {code} ({error[-160:]})")
