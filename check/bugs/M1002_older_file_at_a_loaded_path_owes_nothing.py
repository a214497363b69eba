"""Two disks have their own file at one path, which is loaded with --append. The second's cannot be read, and is older than the first's load.
The day must be owed. A seal is refused just while it is.
"""
import gzip
import time

from plain import plain
from trial import verdict

with plain("a/0") as c:
    day = time.strftime("day=%Y-%m-%d", time.gmtime(time.time() - 86400))
    for disk, data in ("dock1", gzip.compress(b"k\n1\n")), ("dock2", gzip.compress(b"k\n10\n")[:-6]):
        (c.root / disk / day).mkdir(parents=True)
        (c.root / disk / day / "scans.csv.gz").write_bytes(data)
    time.sleep(1)
    for disk, code in ("dock1", 0), ("dock2", 1):
        mounted = (c.root / disk).rename(c.root / "var")  # which leaves the file's own times as they are
        assert c.run("load", "t", mounted, "--append")[0] == code
        mounted.rename(c.root / disk)
    seal = c.run("seal", "t", day)
    verdict(seal[0] == 3, seal)
