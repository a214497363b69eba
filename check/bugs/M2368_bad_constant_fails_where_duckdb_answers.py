"""A filter with a constant that cannot be cast lies above a join that keeps no row. DuckDB answers, so braid should. The control's constant is sound.
"""
from plain import plain
from trial import duck, verdict

QUERY = "SELECT count(*) FROM (SELECT t.k FROM t JOIN u USING (k)) WHERE k > '{}'::DOUBLE"

with plain("a/1") as c:
    c.load("a", "t", [1, 2])
    c.load("a", "u", [8, 9])
    assert duck("CREATE TABLE t AS FROM range(1, 3) r(k); CREATE TABLE u AS FROM range(8, 10) r(k);" + QUERY.format("k")) == [(0,)]
    assert c.sql(QUERY.format("0"), limit=180)[1] == ["0"]
    got = c.answer_or_wait(QUERY.format("k"))
verdict(got[0] == 0, got)
