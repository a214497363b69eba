"""A name gives the output of its newest job, or an error if that job has not finished (promise 13).

Braid takes `Total` for a newer run of `total`, so once that has failed, `total` is refused. It must stay so when the failed job's
record is older than the policy's `history`, as it does for a failed job with the very same spelling.
"""

from plain import plain
from trial import verdict

BROKEN = "SELECT sum(('x' || k)::INT) AS s FROM t"

with plain("a/1") as c:
    c.load("a", "t", [1, 2, 3])
    c.must("policy", "--history", "10s")
    for first, second in ("same", "same"), ("total", "Total"):
        c.must("submit", "--wait", "--name", first, "SELECT sum(k) AS s FROM t")
        assert c.run("submit", "--wait", "--name", second, BROKEN)[0] == 1
    assert c.sql("FROM same")[0] == 3
    if c.sql("FROM total")[0] == 0:
        verdict(True, "the two spellings are two names")

    c.pass_history()
    assert c.sql("FROM same")[0] == 3  # the control
    code, rows, error = c.sql("FROM total")
    got = c.run("get", "total", c.root / "total.csv")
    verdict(code != 0 and got[0] != 0, f"once the failure is old, `FROM total` exits with {code} and gives {rows} {error}; get exits with {got[0]}")
