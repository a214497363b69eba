"""An unfinished Spark folder is never read as plain files (promises 40a and 4).

A Spark job has crashed with one part in place and one still in `_temporary`. The loader runs as another user, who may not look into that folder.
The load must be refused. In the control it may look.
"""
import shutil
import subprocess

from plain import plain
from trial import BRAID, verdict

LOADER = 54321

with plain("a/1") as c:
    (attempt := c.root / "spark/_temporary/0/task_1").mkdir(parents=True)
    (attempt / "part-1.csv").write_text("k\n1000\n")
    (c.root / "spark/part-0.csv").write_text("k\n1\n")
    (c.root / "spark/_SUCCESS").touch()  # of an earlier job, so that only the attempt shows this one
    (c.root / "a.yaml").chmod(0o644)
    program = shutil.copy(BRAID, c.root)  # the checkout may be closed to other users
    (c.root / BRAID.name).chmod(0o755)

    def load(table, mode):
        (c.root / "spark/_temporary").chmod(mode)
        return subprocess.run([program, "load", table, c.root / "spark", "--profile", c.root / "a.yaml"], user=LOADER, group=LOADER, extra_groups=[],
                              cwd=c.root, env={"TMPDIR": c.root, "HOME": c.root}, capture_output=True, text=True, check=False)

    assert "still writing, or has crashed" in (control := load("control", 0o755)).stderr, control
    loaded = load("scans", 0o750)
    verdict(loaded.returncode != 0, f"the load exits with {loaded.returncode}, and the sum of 1001 is {c.sql('SELECT sum(k) FROM scans', limit=10)}")
