"""Two containers load the same path in their scratch space, where each keeps its file in a folder with its host's name.
The first fails and the second succeeds. The day should stay owed.

In the control their files have different names. A seal is refused just while its partition is owed.
"""
import os, subprocess, time
from plain import plain
from trial import BRAID, verdict

with plain("a/0", "b/0", "c/0") as c:
    day = time.strftime("day=%Y-%m-%d", time.gmtime(time.time() - 86400))
    (c.root / "var").mkdir()

    def seal_after_both(table, names):
        c.load("a", table, [1], day)
        for host, name, text, code in ("dock1", names[0], r"k\n100\n1,2\n", 1), ("dock2", names[1], r"k\n10\n", 0):
            folder = f"var/logs/{host}/{day}"
            script = f"cd {c.root}; hostname {host}; mount -t tmpfs scratch var; mkdir -p {folder}; printf '{text}' > {folder}/{name}.csv; exec {BRAID} load {table} var/logs"
            env = {**os.environ, "BRAID_PROFILE": str(c.root / "b.yaml"), "XDG_CACHE_HOME": str(c.root / f"{host}.cache")}
            done = subprocess.run(["unshare", "--mount", "--uts", "sh", "-ec", script], env=env, text=True, capture_output=True, timeout=120)
            assert done.returncode == code, done
        return c.run("seal", table, day, site="b")

    assert seal_after_both("control", ("a", "b"))[0] == 3, "the control failed"
    seal = seal_after_both("t", ("a", "a"))
    verdict(seal[0] == 3, seal)
