"""A follower loads a growing log. The ledger is restored from a backup, which forgets the lines that were loaded since.

The follower's state still has them as loaded, so it never sends them again, and jobs finish without them. Step 4 of docs/backup.md
says to load the file again. That is refused, with the advice to use --replace. After that the follower also loads the lines
that the replacement has brought, and they count twice.

After the manual's step and the printed advice, each line must count once, or jobs must wait.
"""
import contextlib
import os
import subprocess

from operating import restore, values, write
from plain import plain
from trial import BRAID, eventually, verdict


def play(restores):
    with plain("a/1", "b/1", "c/1") as c:
        log, state = write(c, "t/app.csv", range(100)), c.root / "state"

        def append(lines):
            with log.open("a") as file:
                file.writelines(f"{k}\n" for k in lines)

        def await_line(k):
            eventually(lambda: k in (values(c) or [k]), f"line {k} was loaded, or jobs waited")

        @contextlib.contextmanager
        def following():
            follower = subprocess.Popen([BRAID, "load", "t", "--follow", log.parent, "--every", "1s", "--state", state],
                                        env={**os.environ, "BRAID_PROFILE": str(c.root / "c.yaml")}, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
            try:
                yield
                eventually(lambda: follower.poll() is not None or not list(state.glob("batch-*")), "the follower was idle")
            finally:
                follower.terminate()
                follower.wait()

        with following():
            eventually(lambda: c.sql("SELECT count(*) FROM t")[1] == ["100"], "the first lines were loaded")
            c.must("backup", c.root / "nightly.backup")
            for end in 200, 300:
                append(range(end - 100, end))
                await_line(end - 1)
        if restores:
            restore(c, "a/1", c.root / "nightly.backup")
        with following():
            append(range(300, 400))
            await_line(399)

        by_itself = values(c)
        append(range(400, 500))  # the application goes on writing
        if by_itself != list(range(400)):
            code, _, error = c.run("load", "t", log.parent, site="c")
            if code and "--replace" in error:
                c.run("load", "t", log.parent, "--replace", site="c")
        with following():
            append(range(500, 600))
            await_line(599)
        return by_itself, values(c)


assert (seen := play(False)) == (list(range(400)), list(range(600))), seen
by_itself, found = play(True)
verdict(found in (None, list(range(600))), f"the follower alone gave {len(by_itself or [])} of 400 lines; after the advice, 600 lines count as {len(found or [])}")
