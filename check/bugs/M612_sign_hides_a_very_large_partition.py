"""A job waits for the seal of a partition that its filter names, even after a sign (docs/waiting.md, M593).

The filter passes only a batch that the site has neither begun nor sealed, and whose number no double holds. The control has a batch that one does.
"""
from plain import plain
from trial import verdict

with plain("a/1") as c:
    c.load("a", "t", [1], "batch=1")
    c.must("declare", "t", "--sites", "a", "--seal-by", "batch")
    c.must("seal", "t", "batch=1", site="a")
    job = lambda batch, deadline: c.run("sql", "--format", "csv", "--deadline", deadline, f"SELECT count(*) FROM t WHERE -batch = -{batch}")
    assert "has not sealed" in job(20270104000000000, "8s")[2], "the control failed"
    code, out, error = job(20270104000000001, "40s")
    verdict("has not sealed" in error, f"the job exited with {code}: {out.split()} {error[:150]}")
