"""An administrator can drop a table, however many seals it has gathered (`braid drop --help`).

A drop deletes each seal by its own operation of one write, and etcd takes at most 65,536 operations and 8 MiB. Seven sites that seal
each hour pass the first limit in 13 months. To take minutes and not an hour, this passes the second, with names of the longest length.
"""
from concurrent.futures import ThreadPoolExecutor

from plain import plain
from trial import verdict

SITE = "s" * 63


def sealed(c, table, seals):
    c.load(SITE, table, [1], "batch=0")
    c.must("declare", table, "--sites", SITE, "--seal-by", "batch")
    names = [f"batch={i:01018}" for i in range(seals)]
    with ThreadPoolExecutor(4) as several:
        list(several.map(lambda at: c.must("seal", table, *names[at:at + 100], limit=120), range(0, seals, 100)))


with plain(f"{SITE}/1") as c:
    sealed(c, "few", 100)
    c.must("drop", "--table", "few")  # the control
    sealed(c, "many", 7600)
    code, _, error = c.run("drop", "--table", "many", "--patience", "5s")
    verdict(code == 0 and "many" not in c.must("tables"), f"the drop exits with {code}: {error[-300:]}")
