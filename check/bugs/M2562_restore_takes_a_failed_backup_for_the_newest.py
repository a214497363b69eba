"""What the doctor reports is true, and it warns of an expired backup "until you take a new backup" (docs/backup.md; promise 42).

The only saved backup has expired. A second fails, as its node is killed before it has sent a byte. After `braid restore --own-copy`, the doctor must
still warn. The control is its warning before that restore. Hiding the member's socket only keeps the backup at that point until the kill.
"""
import re
import subprocess

from plain import plain
from trial import BRAID, eventually, verdict

with plain("a/1") as c:
    def told():
        found = re.search(r"the newest backup.*", c.run("doctor", "--skip-jobs")[1])
        return found[0] if found else ""

    def recorded():
        return set(re.findall(rb"backup-[a-z0-9]{10}", (ledger / "etcd/member/snap/db").read_bytes()))

    def start():
        c.start("a/1")
        eventually(lambda: c.run("sql", "SELECT 1")[0] == 0 and told(), "the node was back")

    ledger = c.folder("a/1") / "data/ledger"
    c.must("backup", c.root / "first")
    c.must("policy", "--backups", "2s")
    eventually(lambda: "no longer holds" in told(), "the first backup expired")
    c.must("policy", "--backups", "192h")

    before = recorded()
    (ledger / "run/client:0").unlink()
    second = subprocess.Popen([BRAID, "backup", c.root / "second", "--patience", "15s", "--profile", c.root / "admin.yaml"])
    eventually(lambda: recorded() - before, "the second backup had begun")
    c.stop()
    assert second.wait(180) != 0 and not (c.root / "second").exists()
    start()
    assert "no longer holds" in told(), "the control failed"

    c.stop()
    c.must("restore", "--own-copy", "--config", c.folder("a/1") / "node.yaml")
    start()
    verdict("no longer holds" in (seen := told()), f"no backup was saved since the one that expired, and the doctor says: {seen}")
