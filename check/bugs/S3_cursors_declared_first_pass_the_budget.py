"""A "user's connections to one node may hold 512 MiB between them" (docs/analysts.md), and no user can fill a node's memory with cursors (promise 105).

Two connections declare 24 cursors each, over rows of 20 MB, and only then move each by a row. The node, whose `memory` is 1 GiB, may refuse any of that.
The control moves each cursor before it declares the next, and is stopped by the budget.
"""
import os
import re
from pathlib import Path

import psycopg
from plain import plain
from trial import verdict

ALLOWED = 2000  # MiB, which is about four times the budget


def memory_under(declare_first):
    with plain("a/1") as c:
        c.load("a", "t", [1, 2])
        c.must("submit", "--name", "scans", "--wait", "SELECT k, repeat('x', 20000000) AS image FROM t")
        os.environ.update(re.findall(r"export (\w+)='(.*)'", c.must("env", site="a")))
        connections, most = [psycopg.connect(autocommit=True) for _ in range(2)], 0
        pairs = [[(db, f"DECLARE c{i} CURSOR WITH HOLD FOR FROM scans"), (db, f"MOVE 1 IN c{i}")] for db in connections for i in range(24)]
        try:
            for db, statement in [step for steps in (zip(*pairs) if declare_first else pairs) for step in steps]:
                db.execute(statement)
                most = max(most, int(re.search(r"VmRSS:\s+(\d+)", Path(f"/proc/{c.running['a/1'].pid}/status").read_text())[1]) >> 10)
                if most > ALLOWED:
                    break
        except psycopg.errors.ProgramLimitExceeded:
            return most, "refused"
        return most, "nothing was refused"


control = memory_under(declare_first=False)
assert control[0] <= ALLOWED, control
most, how = memory_under(declare_first=True)
verdict(most <= ALLOWED, f"the node holds {most} MiB, and {how}; the control gives {control}")
