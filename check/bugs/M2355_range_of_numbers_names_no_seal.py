"""Under --seal-by, a job on batches 1 to 9 should wait while only the first is sealed. The control lists the same batches.
"""
from plain import plain
from trial import verdict

with plain("a/1") as c:
    c.load("a", "t", [1], "batch=1")
    c.must("declare", "t", "--sites", "a", "--seal-by", "batch")
    c.must("seal", "t", "batch=1", site="a")
    control = c.answer_or_wait(f"SELECT sum(k) FROM t WHERE batch IN {tuple(range(1, 10))}")
    assert "has not sealed" in control[2], control
    got = c.answer_or_wait("SELECT sum(k) FROM t WHERE batch BETWEEN 1 AND 9")
verdict(got[0] != 0, got)
