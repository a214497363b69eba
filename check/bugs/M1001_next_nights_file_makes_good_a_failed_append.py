"""A today.csv is loaded with --append each night. One night fails, and the next overwrites the file. Jobs must wait until the remedy that they name is run."""
import re

from plain import plain
from trial import verdict

with plain("a/0") as c:
    today = c.root / "today.csv"
    for text, code in ("k\n1\n", 0), ("k\n10\n1,2\n", 1), ("k\n100\n", 0):
        today.write_text(text)
        assert c.run("load", "t", today, "--append")[0] == code
    job = c.run("sql", "--deadline", "3s", "SELECT sum(k) FROM t")
    if job[0] == 0:
        verdict(False, job)
    c.must(*re.search(r"`braid (forgo t --loader \S+)`", job[2])[1].split())
    total = c.must("sql", "SELECT sum(k) FROM t").splitlines()[1]
    verdict(total == "101", (job, total))
