"""The nightly backup is taken while a load is running and a job waits for that load. Both end well, and later the backup is restored.

The backup has the job as open, and no sign of the load, which only the site's log had. So the job runs again at once, without those rows
and without a warning, before the operator can load them again.

The job must have all rows, or must wait as it did when the backup was taken.
"""
import json
import os
import signal
import subprocess

from operating import restore, write
from plain import plain
from trial import BRAID, duck, eventually, files_under, verdict

ROWS = 6_000_000


def play(restores):
    with plain("a/1", "b/1", "c/1") as c:
        def status():
            status = json.loads(c.must("status", "--json", job))
            return status["job"]["state"], status["job"]["reason"] or status["waiting"]

        def stored():
            return len(files_under(c.folder("c/1") / "data/store/kept"))

        folder = write(c, "t/day=2027-01-05/first.csv", range(100)).parent
        c.must("load", "t", folder, site="c")
        c.must("policy", "--idle-load", "10m")
        duck(f"COPY (SELECT range + 100 AS k FROM range({ROWS})) TO '{folder}/second.csv'")
        for k in range(40):
            write(c, f"t/day=2027-01-05/small{k}.csv", [-1 - k])
        loader = subprocess.Popen([BRAID, "load", "t", folder, "--workers", "1"], env={**os.environ, "BRAID_PROFILE": str(c.root / "c.yaml")}, stdout=subprocess.DEVNULL)
        try:
            so_far = stored()
            while stored() == so_far:
                assert loader.poll() is None
            loader.send_signal(signal.SIGSTOP)  # it stands for a load that takes an hour
            job = json.loads(c.must("submit", "--json", "--name", "total", "SELECT count(*) FROM t WHERE day = '2027-01-05'").splitlines()[0])["id"]
            eventually(lambda: "loading" in status()[1] or "a load" in status()[1], "the job waited for the load")
            c.must("backup", c.root / "nightly.backup")
            c.must("load", "t", write(c, "a/day=2027-01-06/other.csv", [7]).parent, site="a")  # the table moves on
            c.must("tables", "t", site="c")
            loader.send_signal(signal.SIGCONT)
            assert loader.wait(100) == 0
        finally:
            loader.kill()
        c.must("wait", job)
        if restores:
            restore(c, "a/1", c.root / "nightly.backup")
            c.until(lambda: status()[0] == "finished", 40)
        return c.sql("FROM total")[1:] if status()[0] == "finished" else None


assert (seen := play(False))[0] == [str(ROWS + 140)], seen
seen = play(True)
verdict(seen is None or seen[0] == [str(ROWS + 140)], f"the day has {ROWS + 140} rows, and after the restore the job that was waiting gave {seen}")
