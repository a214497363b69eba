"""The first of a group's only value is that value (promise 1), also if it is -0.0. The control uses any_value."""
from plain import plain
from trial import duck, verdict

SCENE = "CREATE TABLE t AS SELECT 1 AS id, '-0.0'::DOUBLE AS x;"
QUERY = "SELECT {}(x)::VARCHAR AS x FROM t GROUP BY id"

assert duck(SCENE + QUERY.format("first")) == [("-0.0",)]
with plain("a/1") as c:
    c.must("sql", SCENE)
    control, first = (c.must("sql", "--format", "csv", QUERY.format(name)).split()[1] for name in ("any_value", "first"))
    assert control == "-0.0", control
    verdict(first == "-0.0", f"-0.0 has become {first}")
