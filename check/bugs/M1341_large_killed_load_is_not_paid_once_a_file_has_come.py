"""A cron job is killed while it loads 4,200 files of one day. One more file comes before its next run, which loads them all. Nothing may stay owed."""
import os
import subprocess
import time

from plain import plain
from trial import BRAID, verdict

with plain("a/0") as c:
    day = time.strftime("day=%Y-%m-%d", time.gmtime(time.time() - 86400))
    folder = c.root / "in" / day
    folder.mkdir(parents=True)
    for i in range(4200):
        (folder / f"{i}.csv").write_text(f"k\n{i}\n")
    loader = subprocess.Popen([BRAID, "load", "t", folder.parent], env={**os.environ, "BRAID_PROFILE": str(c.root / "admin.yaml")})
    assert c.until(lambda: list((c.folder("a/0") / "data").glob("store/*/load-*")), 60)  # so the site has the list of its files
    assert loader.poll() is None
    loader.kill()
    loader.wait()
    (folder / "0-late.csv").write_text("k\n-1\n")
    done = c.must("load", "t", folder.parent, limit=240)
    job = c.answer_or_wait("SELECT count(*) FROM t")
    verdict(job[0] == 0 and job[1].splitlines()[1:] == ["4201"], (done, job))
