"""The newest backup holds its files, "so a restore finds every table and output as it was then" (docs/backup.md; promises 40 and 88).

A backup is slow to reach its disk. Meanwhile a table is rebuilt, and the command is run again with the same file name, as the manual's name by date
gives it. The second command ends first, and then the first. A restore of that file must have the table. In the control the two have different names.
"""
import os
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor

from plain import plain
from restoring import answer, await_sweeps, restore_backup, stored
from trial import BRAID, eventually, verdict


def play(slow_name):
    with plain("a/1", "b/1", "c/1") as c:
        c.must("policy", "--replaced", "2s")
        c.must("sql", "CREATE TABLE history AS SELECT 1 AS k")
        first_files, trace = stored(c, "job-"), c.root / "trace"
        trace.touch()
        # The command stops at the call that comes just before it syncs its file.
        slow = subprocess.Popen(["strace", "-f", "-qq", "-o", trace, "-e", "trace=ftruncate", "-e", "inject=ftruncate:signal=SIGSTOP",
                                 BRAID, "backup", c.root / slow_name, "--profile", c.root / "admin.yaml"], start_new_session=True)
        try:
            eventually(lambda: "stopped by SIGSTOP" in trace.read_text(), "the first backup had its copy")
            c.must("sql", "CREATE OR REPLACE TABLE history AS FROM history UNION ALL SELECT 10")
            eventually(lambda: "replaced or dropped" in c.must("jobs"), "the replaced table was dropped")
            c.must("backup", c.root / "backup")
        finally:
            os.killpg(slow.pid, signal.SIGCONT)
        # It stops again if it takes another copy.
        eventually(lambda: slow.poll() is not None or os.killpg(slow.pid, signal.SIGCONT), "the first backup ended")
        code = slow.returncode
        await_sweeps(c)
        c.until(lambda: not first_files & stored(c), 20)  # keeping them gives no sign
        c.settle()
        restore_backup(c)
        return code, answer(c, "SELECT sum(k) FROM history")


with ThreadPoolExecutor() as both:
    control, (code, seen) = both.map(play, ["other", "backup"])
assert control[1][1] == ["11"], control
verdict(seen[1] in (["1"], ["11"]), f"the slow backup exited with {code}, the doctor passed, and after a restore the table gave {seen}")
