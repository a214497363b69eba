"""A `--replace` "fails, and changes nothing, if another load adds rows to its partitions while it runs" (docs/reloading.md, promise 56).

A large replacement is held while it converts, which at full size takes hours. Meanwhile another load of that partition is confirmed.
Its rows must still be in the table afterwards. In the control they are, since the replacement is refused. The two cases differ from it in one thing each:
the replacement's last row has a fraction, so that the loader starts over for the type; or the other load is a newer `--replace`.
"""
import os
import signal
import subprocess
import time

from plain import plain
from trial import *

with plain("a/1") as c:
    def race(table, last, *flags):
        def put(folder, name, text):
            (path := c.root / table / folder / "day=2027-01-04" / name).parent.mkdir(parents=True, exist_ok=True)
            path.write_text("source,kg\n" + text)
            return path.parent

        c.must("load", table, put("logs", "part-0-first.csv", "first,1\n"), site="a")
        rerun = put("rerun", "part-0-rerun.csv", "".join(f"slow,{n}\n" for n in range(3_000_000)) + f"slow,{last}\n")
        (tmp := c.root / table / "tmp").mkdir()
        slow = subprocess.Popen([BRAID, "load", table, "--replace", rerun, "--profile", c.root / "a.yaml"], env=os.environ | {"TMPDIR": str(tmp), "XDG_CACHE_HOME": str(tmp)},
                                stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, start_new_session=True)
        while not any(tmp.glob("braid-load-*")):  # It has begun to convert.
            assert slow.poll() is None, slow.stdout.read()
            time.sleep(0.002)
        os.killpg(slow.pid, signal.SIGSTOP)
        try:
            c.must("load", table, put("logs", "late.csv", "confirmed,7\n") if not flags else put("newer", "part-0-newer.csv", "confirmed,7\n"), *flags, site="a")
        finally:
            os.killpg(slow.pid, signal.SIGCONT)
        slow.communicate(timeout=90)
        c.must("forgo", table, site="a")  # A refused replacement holds jobs.
        return slow.returncode, c.sql(f"SELECT DISTINCT source FROM {table} ORDER BY 1")[1]

    control = race("control", "5")
    assert control == (3, ["confirmed", "first"]), control
    seen = {"a late fraction": race("fraction", "5.5"), "a newer replacement": race("newer", "5", "--replace")}
wiped = {case: outcome for case, outcome in seen.items() if "confirmed" not in outcome[1]}
verdict(not wiped, f"the slow replacement's exit code, and the rows that were left: {wiped or seen}")
