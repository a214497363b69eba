"""A backup "does not disturb jobs" (docs/backup.md; promise 88).

Many jobs have been forgotten, so the two members of the ledger defragment their databases, one after the other. A backup over a slow link begins
at the second just before its turn. Jobs must go on. The control is a job after that backup. The low quota only brings the next compaction forward.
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
    """A proxy in front of a node, which the profile `far` uses. While it is slow, it passes 60 kB a second to the client."""

    def __init__(self, c, node):
        self.listener, self.slow, self.passed, self.ends = socket.create_server(("127.0.0.1", 0)), True, 0, []
        self.node = "127.0.0.1", int(c.nodes[node].split(":")[1])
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


with plain("a/1", "b/1") as c:
    def folder(node):
        return c.folder(node) / "data/ledger/etcd/member/snap"

    def undone():
        return [node for node in c.nodes if (folder(node) / "db").stat().st_ino == before[node]]

    def submit():
        code, _, error = c.run("submit", "SELECT 1", "--patience", "10s", limit=180)
        assert code is not None, error
        return code, error

    c.must("policy", "--replaced", "1h")
    enlarge_ledger(c, 100)
    before = {node: (folder(node) / "db").stat().st_ino for node in c.nodes}
    c.must("policy", "--replaced", "2s", "--history", "2s", "--ledger-quota", "32MiB")
    eventually(lambda: len(undone()) < 2, "one member had defragmented its database")
    second = (undone() or ["b/1"])[0]
    link = Link(c, second)
    backup = subprocess.Popen([BRAID, "backup", c.root / "backup", "--profile", c.root / "far.yaml"])
    try:
        c.run("policy", "--history", "1h", "--ledger-quota", "8GiB", "--patience", "1s")  # it takes effect even if it is not confirmed
        eventually(lambda: not undone() or any(folder(second).glob("db.tmp*")), "the second member's turn came")
        seen = submit()
        link.slow = False
        backup.wait(180)
    finally:
        backup.kill()
    eventually(lambda: submit()[0] == 0, "a job was accepted after the backup")
    verdict(seen[0] == 0, f"during the backup at {second}, a submission gave {seen}")
