"""No user can fill a node's memory with connections, or with answers that are never taken (docs/security.md, promise 105).

The history has 100 jobs with 200 kB of SQL each. A user with only the role read asks for the list on up to 150 connections, and reads none of it.
The node, whose `memory` is 1 GiB, may refuse them or cut them off. The control reads each answer.
"""
import contextlib
import re
import socket
import ssl
from pathlib import Path

from plain import plain
from trial import verdict

ALLOWED = 2000  # MiB, which is about four times a user's budget


def memory_under(c, reads):
    host, port = c.nodes["a/1"].split(":")
    token = re.search(r"token: (\S+)", (c.root / "reader.yaml").read_text())[1]
    tls = ssl.create_default_context(cafile=re.search(r"PGSSLROOTCERT='(.*)'", c.must("env", site="a"))[1])
    tls.check_hostname, held, most = False, [], 0
    while len(held) < 150 and most <= ALLOWED:
        held.append(tls.wrap_socket(socket.create_connection((host, int(port)), timeout=5), server_hostname="braid"))
        with contextlib.suppress(OSError):  # a refusal is right
            held[-1].sendall(f"POST /braid.v1.Braid/Jobs HTTP/1.1\r\nHost: braid\r\nAuthorization: Bearer {token}\r\nConnection: close\r\n"
                             "Content-Type: application/connect+proto\r\nContent-Length: 5\r\n\r\n".encode() + bytes(5))
            while held[-1].recv(1 << 20) and reads:
                pass
        most = max(most, int(re.search(r"VmRSS:\s+(\d+)", Path(f"/proc/{c.running['a/1'].pid}/status").read_text())[1]) >> 10)
    for connection in held:
        connection.close()
    return len(held), most


with plain("a/1") as c:
    c.load("a", "t", [1])
    c.must("user", "add", "reader", "--roles", "read", "--out", c.root / "reader.yaml")
    (c.root / "long.sql").write_text(f"SELECT k /* {'x' * 200_000} */ FROM t")
    for _ in range(100):
        c.must("submit", c.root / "long.sql")
    control = memory_under(c, reads=True)
    assert control[1] <= ALLOWED, control
    readers, most = memory_under(c, reads=False)
    verdict(most <= ALLOWED, f"with {readers} slow readers the node holds {most} MiB; in the control, {control[1]} MiB")
