"""Two machines' data disks were made from one image. Each loads its own logs from the same path; the first fails and the second succeeds.
The day must stay owed until a new container, with the first disk and its loader name, has made the folder anew and loaded the mended file.

A seal is refused just while its partition is owed.
"""
import os, shutil, subprocess, time
from plain import plain
from trial import BRAID, verdict

with plain("a/0", "b/0", "c/0") as c:
    day = time.strftime("day=%Y-%m-%d", time.gmtime(time.time() - 86400))
    (c.root / "var").mkdir()
    subprocess.run(["mkfs.ext4", "-q", "-I", "256", c.root / "dock1.img", "16M"], check=True, capture_output=True)
    shutil.copy(c.root / "dock1.img", c.root / "dock2.img")

    def load_on(disk, text):
        script = f"cd {c.root}; hostname host{next(c.serial)}; mount -o loop {disk}.img var; rm -rf var/logs; mkdir -p var/logs/{day}; printf '{text}' > var/logs/{day}/{disk}.csv; exec {BRAID} load t var/logs"
        env = {**os.environ, "BRAID_PROFILE": str(c.root / "b.yaml"), "XDG_CACHE_HOME": str(c.root / f"{disk}.cache"), "BRAID_LOADER": disk}
        return subprocess.run(["unshare", "--mount", "--uts", "sh", "-ec", script], env=env, text=True, capture_output=True, timeout=120)

    c.load("a", "t", [1], day)
    failed = load_on("dock1", r"k\n100\n1,2\n")
    assert failed.returncode == 1 and "jobs that may read them wait" in failed.stderr, failed
    assert load_on("dock2", r"k\n10\n").returncode == 0
    early = c.run("seal", "t", day, site="b")
    if early[0] != 3:
        verdict(False, f"after the other machine's load: {early}")
    assert load_on("dock1", r"k\n100\n").returncode == 0
    late = c.run("seal", "t", day, site="b")
    verdict(late[0] == 0, f"after the repeat: {late}")
