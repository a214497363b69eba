"""A load cannot read one batch's folder in a spool. The spool is emptied, and the next hour's same command succeeds.
The day must stay owed until that folder is searched. A seal is refused just while it is.
"""
import os
import shutil
import subprocess
import time

from plain import plain
from trial import BRAID, verdict

with plain("a/0") as c:
    day = time.strftime("day=%Y-%m-%d", time.gmtime(time.time() - 86400))
    spool = c.root / "spool"

    def load(batch, value, mode=0o700):
        shutil.rmtree(spool, ignore_errors=True)
        (spool / day / batch).mkdir(parents=True)
        (spool / day / batch / f"{batch}.csv").write_text(f"k\n{value}\n")
        (spool / day / batch).chmod(mode)
        bound_by_modes = ["setpriv", "--bounding-set", "-dac_override,-dac_read_search"]
        env = {**os.environ, "BRAID_PROFILE": str(c.root / "admin.yaml")}
        return subprocess.run([*bound_by_modes, BRAID, "load", "t", spool], env=env, text=True, capture_output=True, check=False)

    assert load("01", 1).returncode == 0
    assert "permission denied" in load("02", 10, mode=0).stderr
    done = load("03", 100)
    assert done.returncode == 0, done
    job, seal = c.run("sql", "--deadline", "3s", "SELECT sum(k) FROM t"), c.run("seal", "t", day)
    if job[0] == 0 or seal[0] != 3 or f"{day}/02" not in done.stdout:
        verdict(False, (done.stdout, job, seal))
    assert load("02", 10).returncode == 0
    answer = c.sql("SELECT sum(k) FROM t")
    verdict(answer[:2] == (0, ["111"]), answer)
