"""No user can "fill a node's memory with connections, cursors or a load's request" (docs/security.md, promise 105).

A user with only the role load begins up to twelve requests of 250 MiB, which is within the limit for one, and stalls after 200 MiB of each.
The node, whose `memory` is 1 GiB, may refuse them or cut them off. The control sends the same to a call whose requests must be small.
"""
import contextlib
import re
import socket
import ssl
from pathlib import Path

from plain import plain
from trial import verdict

ALLOWED = 2000  # MiB, which is about four times a user's budget


def memory_under(c, call):
    host, port = c.nodes["a/1"].split(":")
    token = re.search(r"token: (\S+)", (c.root / "loader.yaml").read_text())[1]
    tls = ssl.create_default_context(cafile=re.search(r"PGSSLROOTCERT='(.*)'", c.must("env", site="a"))[1])
    tls.check_hostname, held, most = False, [], 0
    while len(held) < 12 and most <= ALLOWED:
        held.append(tls.wrap_socket(socket.create_connection((host, int(port)), timeout=5), server_hostname="braid"))
        with contextlib.suppress(OSError):  # a refusal is right
            held[-1].sendall(f"POST /braid.v1.Braid/{call} HTTP/1.1\r\nHost: braid\r\nAuthorization: Bearer {token}\r\n"
                             f"Content-Type: application/proto\r\nContent-Length: {250 << 20}\r\n\r\n".encode())
            for _ in range(200):
                held[-1].sendall(bytes(1 << 20))
        most = max(most, int(re.search(r"VmRSS:\s+(\d+)", Path(f"/proc/{c.running['a/1'].pid}/status").read_text())[1]) >> 10)
    for connection in held:
        connection.close()
    return len(held), most


with plain("a/1") as c:
    c.must("user", "add", "loader", "--roles", "load", "--site", "a", "--out", c.root / "loader.yaml")
    control = memory_under(c, "Seal")
    assert control[1] <= ALLOWED, control
    requests, most = memory_under(c, "BeginLoad")
    verdict(most <= ALLOWED, f"with {requests} stalled requests the node holds {most} MiB; in the control, {control[1]} MiB")
