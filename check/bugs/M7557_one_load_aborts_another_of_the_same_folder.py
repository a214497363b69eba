"""Two commands load different files of one folder side by side. The first has made its file of receipts, and is slow to lock it.

The second succeeds, takes that file for a dead loader's, and aborts the first one's load. That fails, and leaves a debt which holds jobs and refuses the seal.
Both should succeed, as they do in the control, where the second file is in another folder. Strace only widens the moment.
"""
import os
import signal
import subprocess

from operating import write
from plain import plain
from trial import BRAID, eventually, files_under, verdict

with plain("a/1") as c:
    def play(table, second_folder):
        c.must("load", table, write(c, f"{table}/in/0.csv", [0]))
        os.environ["XDG_CACHE_HOME"] = str(cache := c.root / f"{table}-cache")
        slowly = ["strace", "-f", "-o", os.devnull, "-e", "trace=flock", "-e", "inject=flock:delay_enter=4s"]
        words = [*slowly, BRAID, "load", table, write(c, f"{table}/in/1.csv", [1])]
        env = {**os.environ, "BRAID_PROFILE": str(c.root / "admin.yaml")}
        first = subprocess.Popen(words, env=env, text=True, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, start_new_session=True)
        eventually(lambda: files_under(cache, "*.load-*") + files_under(cache, "draft*"), "the first command had made its file")
        os.killpg(first.pid, signal.SIGSTOP)
        try:
            c.must("load", table, write(c, f"{table}/{second_folder}/2.csv", [2]))
        finally:
            os.killpg(first.pid, signal.SIGCONT)
        said = first.communicate(timeout=180)[1]
        return first.returncode, said

    assert (control := play("control", "other"))[0] == 0, control
    code, said = play("scans", "in")
verdict(code == 0, f"the first load exited with {code}, and said {said!r}")
