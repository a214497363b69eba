"""Two sites that are still up are locked out one after the other: `braid remove b --force && braid remove c --force`. Each has one of three votes.

A forced removal is refused if it would stop the ledger. So the second should be refused or wait, and afterwards the sites that stay should work.
The control waits between the two commands until the ledger has moved its votes. The second command has a second in which to come, so there are three tries.
"""

from plain import plain
from trial import verdict


def play(wait):
    with plain("a/1", "b/1", "c/1", "d/1") as c:
        c.load("a", "t", range(10))
        assert c.until(lambda: c.must("nodes").count("voter") == 3)
        first, second = [line[0] for line in c.must("nodes").splitlines() if "voter" in line and line[0] != "a"][:2]
        c.must("remove", first, "--force")
        if wait:
            assert c.until(lambda: c.running[f"{first}/1"].poll() is not None, 90)
            c.settle()
        code = c.run("remove", second, "--force")[0]
        assert code in (0, 3), code
        for site in [first, second][:2 if code == 0 else 1]:
            assert c.until(lambda site=site: c.running[f"{site}/1"].poll() is not None, 90)
        rows = c.sql("SELECT sum(k) FROM t", limit=120)[1]
        return code, rows, [line.split(None, 2)[2] for line in c.run("doctor")[1].splitlines() if line.startswith("quorum")]


assert play(wait=True)[:2] == (0, ["45"]), "the control failed"
for _ in range(3):
    code, rows, quorum = play(wait=False)
    if rows != ["45"]:
        break
verdict(rows == ["45"], f"the second removal exited with {code}; then a query gave {rows}, and the doctor says {quorum}")
