"""A replacement is refused if another load adds rows to its partition after the command has begun (docs/reloading.md, promise 56).

The replacement begins while the ledger has no quorum, so one node keeps its announcement. The command is then held, as a long search
would hold it, and that node is down while another load is confirmed. That load's rows must stay. P3 is the control, with no outage.
"""
import os
import signal
import subprocess

from plain import plain
from trial import BRAID, eventually, verdict

with plain("a/1", "a/2", "a/3") as c:
    def put(folder, source):
        (day := c.root / folder / "day=2027-01-04").mkdir(parents=True, exist_ok=True)
        (day / f"{source}.csv").write_text(f"source,kg\n{source},1\n")
        return day

    def kept():
        return list((c.folder("a/1") / "data/outbox").glob("load-*.[0-9]"))

    c.must("load", "scans", put("logs", "first"))
    c.stop("a/2", "a/3")
    slow = subprocess.Popen([BRAID, "load", "scans", "--replace", put("rerun", "slow"), "--patience", "15m", "--profile", c.root / "a.yaml"], start_new_session=True)
    try:
        eventually(kept, "the node kept the announcement")
        os.killpg(slow.pid, signal.SIGSTOP)
        c.stop("a/1")
        c.start("a/2")
        c.start("a/3")
        c.must("load", "scans", put("logs", "confirmed"), "--patience", "3m", site="a", limit=240)
        c.start("a/1")
        eventually(lambda: not kept(), "the ledger had the announcement")
        os.killpg(slow.pid, signal.SIGCONT)
        assert slow.wait(timeout=240) in (0, 3)
    finally:
        slow.kill()
    left = c.must("sql", "--allow-partial", "--format", "csv", "SELECT source FROM scans", site="a").split()[1:]
    verdict("confirmed" in left, (slow.returncode, left))
