"""A backup "does not disturb jobs" (promise 88), and a ledger that was full "accepts work again within about a minute" of being given room (docs/ledger.md).

A ledger is full. The operator begins a backup at a, over a slow link, and then shortens the history, which leaves almost no records.
Site a must accept jobs again. The control is site b, whose member has the same records.
"""
import base64
import contextlib
import os
import re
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


with plain("a/1", "b/1") as c:
    def refusal(site):
        code, _, error = c.run("submit", "SELECT 1", site=site, limit=180)
        assert code == 0 or "the ledger is full" in error, error
        return error if code else ""

    for site in "ab":
        profile = c.root / f"{site}.yaml"
        profile.write_text(re.sub(r"127\.0\.0\.1:\d+", c.nodes[f"{site}/1"], profile.read_text()))
    c.must("policy", "--replaced", "1h")
    enlarge_ledger(c, 130)
    c.must("policy", "--ledger-quota", "32MiB")
    eventually(lambda: refusal("a") and refusal("b"), "both sites knew that the ledger was full")
    link = Link(c)
    backup = subprocess.Popen([BRAID, "backup", c.root / "backup", "--profile", c.root / "far.yaml"])
    try:
        eventually(lambda: link.passed > 50_000, "the backup was under way")
        c.must("policy", "--replaced", "2s", "--history", "2s")
        eventually(lambda: not refusal("b"), "b accepted a job")
        c.until(lambda: not refusal("a"), 20)
        seen = refusal("a")
        link.slow = False
        assert backup.wait(180) == 0
    finally:
        backup.kill()
    eventually(lambda: not refusal("a"), "a accepted a job after the backup")
    verdict(not seen, f"while b accepted jobs, a said {seen!r}")
