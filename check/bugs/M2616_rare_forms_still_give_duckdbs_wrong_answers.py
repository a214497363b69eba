"""Values are right (promise 1), also where DuckDB's own are not. These are three of the rare forms that braid does not yet avoid.

Each control says the same in another way.
"""
from plain import plain
from trial import verdict

OVER_NONE = "SELECT (SELECT {} FROM range(1) b(k) WHERE b.k = a.k) FROM range(5, 6) a(k)".format
PAIRS = [(OVER_NONE("coalesce(sum(b.k), 7)"), OVER_NONE("unnest([coalesce(sum(b.k), 7)])")),
         ("""SELECT json_merge_patch('{}', '{"gone": null}')""", """SELECT json_merge_patch('3', '{"gone": null}')"""),
         ("SELECT '2.5e0'::DECIMAL(4, 1)", "SELECT '0.00000025e7'::DECIMAL(4, 1)")]

with plain("a/1") as c:
    seen = [(query, *(c.must("sql", "--format", "csv", f"SELECT coalesce(({sql})::VARCHAR, 'NULL') AS v", limit=240) for sql in (control, query))) for control, query in PAIRS]
assert [want.split()[1] for _, want, _ in seen] == ["7", "{}", "2.5"], seen
wrong = [f"\n{query} gives {got.split()[1]}" for query, want, got in seen if got != want]
verdict(not wrong, "".join(wrong))
