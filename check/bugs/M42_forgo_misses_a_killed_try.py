"""A failed load holds jobs "until this command succeeds, or until `braid forgo` is run here", as its own error says.

A loader is killed. The same command is run again, and fails on a bad row. The operator runs `braid forgo`, and a job must then finish.
The control is the same without the first try.
"""
import time
from trial import *


def play(c, table, kill):
    c.must("b", "load", table, c.file(f"{table}/batch=1/0.csv", "k,v\n1,1\n").parent)
    late = c.file(f"{table}/batch=2/0.csv", select="SELECT range AS k, range AS v FROM range(10000000)")
    with late.open("a") as rows:
        rows.write("1,2,3\n")
    if kill:
        c.lab("exec", "b", "--", "timeout", "-s", "KILL", "1.5", BRAID, "load", table, late.parent)
    assert c.at("b", "load", table, late.parent, limit=120)[0] == 1
    c.must("b", "forgo", table, "batch=2")
    return c.at("a", "sql", "--format", "csv", "--deadline", "45s", f"SELECT count(*) FROM {table}")


with cluster() as c:
    c.must("a", "policy", "--idle-load", "30s")  # a minute by default
    control = play(c, "control", kill=False)
    assert control[0] == 0, control
    code, _, error = play(c, "t", kill=True)
    verdict(code == 0, f"after forgo had succeeded, a job exited with {code}: {error[:200]}")
