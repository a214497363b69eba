"""A site's drain does not depend on how long another job lives (promise 31).

A job that never ends has pinned rows at site c. Those rows move to the heir within seconds, and the drain should then end while the job goes on.
The control is that it ends once the job is cancelled.
"""
from trial import *

with cluster("abcd") as c:
    c.table("t", "SELECT SITE * 1000 + range AS id FROM range(1000)", sites="bc")
    c.must("a", "submit", "--name", "long", "SELECT count(*) FROM t, range(100000000000) r(i) WHERE hash(id + i) % 1000 = 0")
    code, _, waited = c.at("a", "drain", "c", "--to", "d", limit=60)
    status = c.must("a", "status", "long").splitlines()[0]
    c.must("a", "cancel", "long")
    c.must("a", "drain", "c", "--to", "d")
    verdict(code == 0 and "is running" in status, f"`braid drain c` gave {code} within 60 s; {status}")
