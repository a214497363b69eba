"""A replacement is refused if another load adds rows to its partition after it has begun, and wrong clocks change no answer (promises 56 and 36).

This is M2268 with one clock an hour ahead, as docs/install.md allows. The replacement begins at that node while the ledger has no quorum. The node is
down while another load is confirmed, and that load's rows must stay. In the control the clock is right.
"""
import os
import re
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor

from plain import plain, with_clock
from trial import BRAID, eventually, verdict


def play(hours):
    with plain("b/1", "c/1", "a/1", "a/2", "a/3") as c:
        def put(folder, source):
            (day := c.root / folder / "day=2027-01-04").mkdir(parents=True, exist_ok=True)
            (day / f"{source}.csv").write_text(f"source,kg\n{source},1\n")
            return day

        def is_announced():
            return any(b"/rerun/" in path.read_bytes() for path in (c.folder("a/1") / "data/site-log").rglob("*.wal"))

        program = with_clock(c, hours / 24)
        (c.root / "first.yaml").write_text(re.sub(r"127\.0\.0\.1:\d+", c.nodes["a/1"], (c.root / "a.yaml").read_text()))
        c.stop("a/1")
        c.start("a/1", program)
        c.must("load", "scans", put("logs", "first"), site="first", limit=240)
        eventually(lambda: "3 of 3 voters" in c.run("doctor", "--skip-jobs")[1], "a/1 voted again")
        c.stop("b/1", "c/1")
        words = [BRAID, "load", "scans", "--replace", put("rerun", "slow"), "--patience", "15m", "--profile", c.root / "first.yaml"]
        slow = subprocess.Popen(words, start_new_session=True)
        try:
            eventually(is_announced, "the site's log had the announcement")
            os.killpg(slow.pid, signal.SIGSTOP)
            c.stop("a/1")
            c.start("b/1")
            c.start("c/1")
            c.must("load", "scans", put("logs", "confirmed"), "--patience", "3m", site="a", limit=240)
            c.start("a/1", program)
            os.killpg(slow.pid, signal.SIGCONT)
            assert slow.wait(timeout=240) in (0, 3)
        finally:
            slow.kill()
        return slow.returncode, c.must("sql", "--allow-partial", "--format", "csv", "SELECT source FROM scans", site="a").split()[1:]


with ThreadPoolExecutor() as both:
    control, (code, left) = both.map(play, [0, 1])
assert "confirmed" in control[1], control
verdict("confirmed" in left, f"the replacement exited with {code}, and left {left}")
