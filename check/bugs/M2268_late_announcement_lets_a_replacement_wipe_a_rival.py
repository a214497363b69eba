"""A replacement is refused if another load adds rows to its partition after the command has begun (docs/reloading.md, promise 56).

The replacement begins while the ledger has no quorum, so only its site hears of it. The command is then held, as a long search
would hold it, and one node is down while another load is confirmed. That load's rows must stay. P3 is the control, with no outage.
"""
import fcntl
import os
import signal
import subprocess

from plain import plain
from trial import BRAID, eventually, verdict

with plain("b/1", "c/1", "a/1", "a/2", "a/3") as c:
    def put(folder, source):
        (day := c.root / folder / "day=2027-01-04").mkdir(parents=True, exist_ok=True)
        (day / f"{source}.csv").write_text(f"source,kg\n{source},1\n")
        return day

    def is_announced():
        return any(b"/rerun/" in path.read_bytes() for path in (c.folder("a/1") / "data/site-log").rglob("*.wal"))

    c.must("load", "scans", put("logs", "first"), site="a")
    c.stop("b/1", "c/1")
    # A lease stops the command as it opens its file, so it cannot send its commit before it is held.
    signal.signal(signal.SIGIO, signal.SIG_IGN)
    leased = ((rerun := put("rerun", "slow")) / "slow.csv").open("r+")
    fcntl.fcntl(leased, fcntl.F_SETLEASE, fcntl.F_WRLCK)
    slow = subprocess.Popen([BRAID, "load", "scans", "--replace", rerun, "--patience", "15m", "--profile", c.root / "a.yaml"], start_new_session=True)
    try:
        eventually(is_announced, "the site's log had the announcement")
        os.killpg(slow.pid, signal.SIGSTOP)
        leased.close()
        c.stop("a/1")
        c.start("b/1")
        c.start("c/1")
        c.must("load", "scans", put("more", "confirmed"), "--patience", "3m", site="a", limit=240)
        c.start("a/1")
        os.killpg(slow.pid, signal.SIGCONT)
        assert slow.wait(timeout=240) in (0, 3)
    finally:
        slow.kill()
    left = c.must("sql", "--allow-partial", "--format", "csv", "SELECT source FROM scans", site="a").split()[1:]
    verdict("confirmed" in left, (slow.returncode, left))
