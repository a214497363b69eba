"""One hour's load of a spool fails. The spool is emptied, and the next hour's same command succeeds. Jobs must still wait, and say for which file."""
import gzip
import shutil
import time

from plain import plain
from trial import verdict

with plain("a/0") as c:
    day = time.strftime("day=%Y-%m-%d", time.gmtime(time.time() - 86400))
    spool = c.root / "spool"
    for name, data, code in ("01.csv", b"k\n1\n", 0), ("02.csv.gz", gzip.compress(b"k\n10\n")[:-6], 1), ("03.csv", b"k\n100\n", 0):
        shutil.rmtree(spool, ignore_errors=True)
        (spool / day).mkdir(parents=True)
        (spool / day / name).write_bytes(data)
        done = c.run("load", "t", spool)
        assert done[0] == code, done
    job = c.run("sql", "--deadline", "3s", "SELECT sum(k) FROM t")
    if job[0] == 0 or "02.csv.gz" not in job[2] or "02.csv.gz" not in done[1]:
        verdict(False, (done, job))
    (spool / day / "02.csv.gz").write_bytes(gzip.compress(b"k\n10\n"))
    c.must("load", "t", spool)
    total = c.must("sql", "SELECT sum(k) FROM t").splitlines()[1]
    verdict(total == "111", (done, job, total))
