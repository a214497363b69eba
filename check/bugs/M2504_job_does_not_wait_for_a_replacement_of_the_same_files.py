"""A job waits for the loads that were in progress when it first checked (docs/waiting.md, promise 38b).

A file was loaded without --null NA, and is being read again with it. That loader is held while it converts, and a query is submitted.
In the control the file has also gained a row, and the query waits.
"""
import json
import os
import signal
import subprocess
import time

from plain import plain
from trial import BRAID, eventually, verdict

with plain("a/0") as c:
    def outcome(table: str, more: str) -> str:
        (folder := c.root / table / "day=2027-01-04").mkdir(parents=True)
        (tmp := c.root / f"{table}-tmp").mkdir()
        text = "k,note\n0,fragile\n" + "".join(f"{n},NA\n" for n in range(1, 3_000_000))
        (folder / "rows.csv").write_text(text)
        c.must("load", table, folder, site="a")
        if more:
            (folder / "rows.csv").write_text(text + more)
        loader = subprocess.Popen([BRAID, "load", table, folder, "--replace", "--null", "NA", "--profile", c.root / "a.yaml"],
                                  env=os.environ | {"TMPDIR": str(tmp)}, stdout=subprocess.DEVNULL, start_new_session=True)
        while not any(tmp.glob("braid-load-*")):  # It has begun to convert.
            assert loader.poll() is None
            time.sleep(0.002)
        os.killpg(loader.pid, signal.SIGSTOP)
        try:
            job = json.loads(c.must("submit", "--json", f"SELECT count(note) FROM {table}").splitlines()[0])["id"]

            def has_decided() -> bool:
                status = json.loads(c.must("status", "--json", job))
                return status["job"]["state"] == "finished" or "is still loading" in status["waiting"]

            eventually(has_decided, "the job finished or waited for the load")
        finally:
            os.killpg(loader.pid, signal.SIGCONT)
        assert loader.wait(180) == 0
        c.must("wait", job)
        c.must("get", job, out := c.root / f"{table}.csv")
        return out.read_text().split()[-1]

    control, seen = outcome("control", "-1,NA\n"), outcome("scans", "")
    assert control == "1", control
verdict(seen == "1", f"one row has a note, and the job counted {seen}")
