"""`--patience` is "how long to keep trying while no node answers" (docs/commands.md).

A backup has come over a slow link for longer than its patience, when its connection is reset once. The node is well, so the command must try again.
In the control the patience is longer than the transfer.
"""
import base64
import contextlib
import os
import socket
import subprocess
import threading
import time

from plain import plain
from trial import BRAID, eventually, verdict


class Link:
    """A proxy in front of a/1, which the profile `far` uses. While it is slow, it passes 60 kB a second to the client."""

    def __init__(self, c):
        self.listener, self.slow, self.passed, self.ends = socket.create_server(("127.0.0.1", 0)), True, 0, []
        self.node = "127.0.0.1", int(c.nodes["a/1"].split(":")[1])
        (c.root / "far.yaml").write_text((c.root / "admin.yaml").read_text().replace(c.nodes["a/1"], f"127.0.0.1:{self.listener.getsockname()[1]}"))
        threading.Thread(target=self.serve, daemon=True).start()

    def serve(self):
        while True:
            client, node = self.listener.accept()[0], socket.create_connection(self.node)
            self.ends.append(client)
            for way in (client, node, False), (node, client, True):
                threading.Thread(target=self.relay, args=way, daemon=True).start()

    def relay(self, source, sink, to_client):
        with contextlib.suppress(OSError):
            while data := source.recv(4096):
                sink.sendall(data)
                if to_client and self.slow:
                    self.passed += len(data)
                    time.sleep(len(data) / 60_000)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)


def enlarge_ledger(c, jobs):
    for _ in range(jobs):
        (c.root / "long.sql").write_text("SELECT 1 -- " + base64.b64encode(os.urandom(150_000)).decode())
        c.must("submit", "--wait", c.root / "long.sql")


def back_up(c, patience):
    link = Link(c)
    words = [BRAID, "backup", c.root / "backup", "--patience", patience, "--profile", c.root / "far.yaml"]
    backup = subprocess.Popen(words, stderr=subprocess.PIPE, text=True)
    try:
        eventually(lambda: link.passed > 12 * 60_000, "the backup had run for 12 s")
        for end in list(link.ends):
            with contextlib.suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)
        link.slow = False
        error = backup.communicate(timeout=180)[1]
        return backup.returncode, error.strip()
    finally:
        backup.kill()


with plain("a/1") as c:
    enlarge_ledger(c, 15)
    control = back_up(c, "10m")
    assert control[0] == 0, control
    seen = back_up(c, "10s")
    verdict(seen[0] == 0, f"after one reset, the backup gave {seen}")
