"""A container's `load --append` of a day's folder on a lasting volume fails. A new container mends the file, and loads the whole volume.
That leaves the same records as the next night's file at that path (M1001), so the day must stay owed, and the load must name a remedy that works.

The control loads the day's folder again. A seal is refused just while its partition is owed.
"""
import os, re, subprocess, time
from plain import plain
from trial import BRAID, verdict

with plain("a/0", "b/0", "c/0") as c:
    day = time.strftime("day=%Y-%m-%d", time.gmtime(time.time() - 86400))
    (c.root / "var").mkdir()

    def seal_after_repeat(table, repeated):
        subprocess.run(["mkfs.ext4", "-q", "-I", "256", c.root / f"{table}.img", "16M"], check=True, capture_output=True)
        c.load("a", table, [1], day)
        for host, path, text, code in ("pod1", f"var/{day}", r"k\n100\n1,2\n", 1), ("pod2", repeated, r"k\n100\n", 0):
            script = f"cd {c.root}; hostname {host}; mount -o loop {table}.img var; mkdir -p var/{day}; printf '{text}' > var/{day}/a.csv; exec {BRAID} load {table} {path} --append"
            env = {**os.environ, "BRAID_PROFILE": str(c.root / "b.yaml"), "XDG_CACHE_HOME": str(c.root / f"{host}.cache"), "BRAID_LOADER": "nightly"}
            done = subprocess.run(["unshare", "--mount", "--uts", "sh", "-ec", script], env=env, text=True, capture_output=True, timeout=120)
            assert done.returncode == code, done
        held = c.run("seal", table, day, site="b")[0]
        if remedy := re.search(r"`braid (forgo .*)`", done.stdout):
            c.must(*remedy[1].split(), site="b")
        return held, c.run("seal", table, day, site="b")[0]

    seals = [seal_after_repeat("control", f"var/{day}"), seal_after_repeat("t", "var")]
    verdict(seals == [(3, 0), (3, 0)], seals)
