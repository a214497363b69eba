"""A loader runs in a new container each time, with $BRAID_LOADER set. One run fails, and the next, of the same command, brings every file. Nothing may stay owed.

unmounted: the first container lacked its volume, so the path was missing.
scratch: each container fetches the folder into its own scratch space. It has a loaded day, and a new one that was cut short once.
many: the same with 41 new files, of which one had a bad row, and one more has come since.
A seal is refused just while its partition is owed.
"""
import gzip, os, subprocess, time
from plain import plain
from trial import BRAID, verdict

with plain("a/0", "b/0", "c/0") as c:
    old, day = (time.strftime("day=%Y-%m-%d", time.gmtime(time.time() - days * 86400)) for days in (2, 1))
    (mount := c.root / "mount").mkdir()

    def write(name, data):
        (c.root / name).parent.mkdir(parents=True, exist_ok=True)
        (c.root / name).write_bytes(data)

    def load(table, setup, code):
        host = f"pod{next(c.serial)}"
        script = f"cd {c.root}; hostname {host}; mount -t tmpfs scratch mount; {setup}; exec {BRAID} load {table} {mount}/in"
        env = {**os.environ, "BRAID_PROFILE": str(c.root / "b.yaml"), "XDG_CACHE_HOME": str(mount / "cache"), "BRAID_LOADER": "nightly"}
        done = subprocess.run(["unshare", "--mount", "--uts", "sh", "-ec", script], env=env, text=True, capture_output=True, timeout=120)
        assert done.returncode == code, done

    c.load("b", "unmounted", [1], old)
    write(f"unmounted/{day}/a.csv", b"k\n10\n")
    load("unmounted", "true", 1)
    load("unmounted", "mkdir mount/in; mount --bind unmounted mount/in", 0)

    write(f"scratch/{old}/a.csv", b"k\n1\n")
    load("scratch", "cp -r scratch mount/in", 0)
    for data, code in (gzip.compress(b"k\n10\n")[:-6], 1), (gzip.compress(b"k\n10\n"), 0):
        write(f"scratch/{day}/a.csv.gz", data)
        load("scratch", "cp -r scratch mount/in", code)

    c.load("b", "many", [1], old)
    for i in range(41):
        write(f"many/{day}/{i}.csv", b"k\n%d\n" % (100 + i) + b"1,2\n" * (i == 0))
    load("many", "cp -r many mount/in", 1)
    write(f"many/{day}/0.csv", b"k\n100\n"), write(f"many/{day}/late.csv", b"k\n11\n")
    load("many", "cp -r many mount/in", 0)

    seals = {table: c.run("seal", table, day, site="b")[0] for table in ("unmounted", "scratch", "many")}
    verdict(not any(seals.values()), seals)
