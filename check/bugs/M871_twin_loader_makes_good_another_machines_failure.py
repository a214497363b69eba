"""Two machines each load their own logs from the same path. The first fails and the second succeeds. The day should stay owed.

image: their data disks were made from one image, which already had the folder.
scratch: both use scratch space, and give their files the same name. A seal is refused just while its partition is owed.
"""
import os, shutil, subprocess, time
from plain import plain
from trial import BRAID, verdict

with plain("a/0", "b/0", "c/0") as c:
    day = time.strftime("day=%Y-%m-%d", time.gmtime(time.time() - 86400))
    (c.root / "var/logs").mkdir(parents=True)
    subprocess.run(["mkfs.ext4", "-q", "-I", "256", "-d", c.root / "var", c.root / "dock1.img", "16M"], check=True, capture_output=True)
    shutil.copy(c.root / "dock1.img", c.root / "dock2.img")
    seals = {}
    for table in "image", "scratch":
        c.load("a", table, [1], day)
        for host, text, code in ("dock1", r"k\n100\n1,2\n", 1), ("dock2", r"k\n10\n", 0):
            disk, name = (f"-o loop {host}.img", host) if table == "image" else ("-t tmpfs scratch", "scans")
            script = f"cd {c.root}; hostname {host}; mount {disk} var; mkdir -p var/logs/{day}; printf '{text}' > var/logs/{day}/{name}.csv; exec {BRAID} load {table} var/logs"
            env = {**os.environ, "BRAID_PROFILE": str(c.root / "b.yaml"), "XDG_CACHE_HOME": str(c.root / f"{host}.cache")}
            done = subprocess.run(["unshare", "--mount", "--uts", "sh", "-ec", script], env=env, text=True, capture_output=True, timeout=120)
            assert done.returncode == code, done
        seals[table] = c.run("seal", table, day, site="b")[0]
    verdict(all(seals.values()), seals)
