"""A loader runs in a new container each time, and fetches its folder into a new volume on the machine's disk, as a pod's emptyDir is.
The folder has a loaded day, and a new one that is cut short once. No day should stay owed after the repeat if $BRAID_LOADER is set.
Without it the repeat looks like another machine's load, so the day stays owed, and the load names a remedy that works. A seal is refused just while it is owed.
"""
import gzip, os, re, subprocess, time
from plain import plain
from trial import BRAID, verdict

with plain("a/0", "b/0", "c/0") as c:
    old, day = (time.strftime("day=%Y-%m-%d", time.gmtime(time.time() - days * 86400)) for days in (2, 1))
    (c.root / "work").mkdir()
    first, second = gzip.compress(b"k\n1\n"), gzip.compress(b"k\n10\n")
    for pod, files, code in ("pod1", {old: first}, 0), ("pod2", {old: first, day: second[:-6]}, 1), ("pod3", {old: first, day: second}, 0):
        for partition, data in files.items():
            (c.root / pod / partition).mkdir(parents=True)
            (c.root / pod / partition / "a.csv.gz").write_bytes(data)
        subprocess.run(["mkfs.ext4", "-q", "-I", "256", c.root / f"{pod}.img", "16M"], check=True, capture_output=True)
        script = f"cd {c.root}; hostname {pod}; mount -o loop {pod}.img work; cp -r {pod} work/own; mount --bind work/own work; "
        script += f"BRAID_LOADER=nightly {BRAID} load named work || test {code} = 1; exec {BRAID} load t work"
        env = {**os.environ, "BRAID_PROFILE": str(c.root / "b.yaml"), "XDG_CACHE_HOME": str(c.root / f"{pod}.cache")}
        done = subprocess.run(["unshare", "--mount", "--uts", "sh", "-ec", script], env=env, text=True, capture_output=True, timeout=120)
        assert done.returncode == code, done
    seals = [c.run("seal", table, day, site="b")[0] for table in ("named", "t")]
    if seals != [0, 3]:
        verdict(False, seals)
    c.must(*re.search(r"`braid (forgo .*)`", done.stdout)[1].split(), site="b")
    seal = c.run("seal", "t", day, site="b")
    verdict(seal[0] == 0, seal)
