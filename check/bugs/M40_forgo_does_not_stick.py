"""A failed load holds jobs "until this command succeeds, or until `braid forgo` is run here", as its own error says.

Site b's node is killed while it loads, and returns. The loader then meets a bad row and exits, and the operator runs `braid forgo`.
Once that has succeeded, a job must finish. The control is the same without the kill.
"""
from concurrent.futures import ThreadPoolExecutor
from trial import *


def play(c, table, kill):
    c.must("b", "load", table, c.file(f"{table}/batch=1/0.csv", "k,v\n1,1\n").parent)
    late = c.file(f"{table}/batch=2/0.csv", select="SELECT range AS k, range AS v FROM range(10000000)")
    with late.open("a") as rows:
        rows.write("1,2,3\n")
    with ThreadPoolExecutor(1) as pool:
        load = pool.submit(c.at, "b", "load", table, late.parent, "--patience", "4s", limit=120)
        reason = lambda: c.must("a", "submit", "--json", "--deadline", "1s", f"SELECT count(*) FROM {table}")
        eventually(lambda: load.done() or "is still loading" in reason(), "the ledger knew of the load")
        print("the load was under way:", not load.done())
        if kill:
            c.event("kill: b, for: 8s")
    assert load.result()[0] in (1, 5), load.result()
    c.must("b", "forgo", table, "batch=2")
    return c.at("a", "sql", "--format", "csv", "--deadline", "45s", f"SELECT count(*) FROM {table}")


with cluster() as c:
    c.must("a", "policy", "--idle-load", "30s")  # a minute by default
    control = play(c, "control", kill=False)
    assert control[0] == 0, control
    code, _, error = play(c, "t", kill=True)
    verdict(code == 0, f"after forgo had succeeded, a job exited with {code}: {error[:200]}")
