"""Two machines of a site each load their own logs, from the same path. The first load fails, and the second succeeds. The day must stay owed
until the first's disk is loaded again with its bad file mended, which a container with a new host name does under the first's loader name.

A seal is refused just while its partition is owed.
"""
import os, subprocess, time
from plain import plain
from trial import BRAID, verdict

with plain("a/0", "b/0", "c/0") as c:
    day = time.strftime("day=%Y-%m-%d", time.gmtime(time.time() - 86400))
    (logs := c.root / "logs").mkdir()
    for name, text in ("first/bad.csv", "k\n100\n1,2\n"), ("first/good.csv", "k\n20\n"), ("second/other.csv", "k\n10\n"):
        disk, file = name.split("/")
        (c.root / disk / day).mkdir(parents=True, exist_ok=True)
        (c.root / disk / day / file).write_text(text)

    def load_on(host, disk, loader=""):
        script = f"hostname {host}; mount --bind {c.root / disk} {logs}; exec {BRAID} load t {logs}"
        env = {**os.environ, "BRAID_PROFILE": str(c.root / "b.yaml"), "XDG_CACHE_HOME": str(c.root / f"{host}.cache"), "BRAID_LOADER": loader}
        return subprocess.run(["unshare", "--mount", "--uts", "sh", "-ec", script], env=env, text=True, capture_output=True, timeout=120)

    c.load("a", "t", [1], day)
    failed = load_on("dock1", "first", "first")
    assert failed.returncode == 1 and "jobs that may read them wait" in failed.stderr, failed
    assert load_on("dock2", "second").returncode == 0
    early = c.run("seal", "t", day, site="b")
    if early[0] != 3:
        verdict(False, f"after the other machine's load: {early}")
    (c.root / "first" / day / "bad.csv").write_text("k\n100\n")
    assert load_on("container", "first", "first").returncode == 0
    late = c.run("seal", "t", day, site="b")
    verdict(late[0] == 0, f"after the repeat: {late}")
