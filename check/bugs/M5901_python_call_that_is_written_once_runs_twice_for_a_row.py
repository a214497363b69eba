"""A query names a Python call once, and filters, joins or ranks by it. The call runs twice, so the output has rows that fail the query's own condition.

Each query here counts rows that cannot exist, and should give 0 or be refused, as it gives 0 with the call in a subquery.
"""
from guarding import DRAW, answer, function, load_events, rows, with_python
from trial import verdict

with with_python("a/1", "b/1") as c:
    load_events(c)
    c.load("a", "chosen", [0, 1, 2, 3])
    assert function(c, "draw(x BIGINT) RETURNS BIGINT", DRAW)[0] == 0
    shapes = ["SELECT count(*) FROM (SELECT kind, {y} FROM {events} WHERE kind = 0 OR y < 5) WHERE kind <> 0 AND y >= 5",
              "SELECT count(*) FROM (SELECT {y} FROM {events} WHERE y IN (SELECT k FROM chosen)) WHERE y > 3",
              "SELECT count(*) FROM (SELECT {y}, k FROM {events}, chosen WHERE y = k) WHERE y <> k",
              "SELECT count(*) FROM (SELECT {y}, row_number() OVER (PARTITION BY kind ORDER BY y) AS n FROM {events} QUALIFY n = 1) WHERE y > 0"]
    for shape in shapes:
        assert rows(c, shape.format(y="y", events="(SELECT *, draw(id) AS y FROM events)")) == ["0"], shape
    assert rows(c, "SELECT count(*) FROM (SELECT nullif(draw(id), 3) AS z FROM events) WHERE z = 3") == ["0"]

    cases = [shape.format(y="draw(id) AS y", events="events") for shape in shapes] + [
        "SELECT count(*) FROM (SELECT CASE WHEN kind > 0 THEN nullif(draw(id), 3) END AS z FROM events) WHERE z = 3",
        "SELECT count(*) FROM (SELECT CASE WHEN kind = 0 THEN 'none' ELSE CASE draw(id) % 2 WHEN 0 THEN 'a' WHEN 1 THEN 'b' END END AS arm FROM events) WHERE arm IS NULL"]
    wrong = [f"{query} gave {seen[0]}" for query in cases if (seen := answer(c, query)) not in (None, ["0"])]
    verdict(not wrong, "; ".join(wrong) or "each row had one value")
