"""A Python function that is called on constants, on VALUES or on range() runs again in every task, so one row has several values.

A scalar subquery should have one value in a job, and each row of a small list should have one, as they do when the rows come from a table.
"""
from guarding import answer, function, load_events, rows, with_python
from trial import verdict

with with_python("a/1", "b/1", "c/1") as c:
    load_events(c)
    assert function(c, "new_id(x BIGINT) RETURNS VARCHAR", "import uuid\ndef new_id(x): return [str(uuid.uuid4()) for _ in x]")[0] == 0
    c.load("a", "depots", [1, 2, 3])
    keyed = "SELECT count(DISTINCT key) FROM events JOIN (SELECT k, new_id(k) AS key FROM {}) ON depot = k"
    assert rows(c, keyed.format("depots")) == ["3"]
    assert rows(c, "SELECT count(DISTINCT run) FROM (SELECT (SELECT new_id(count(*)) FROM depots) AS run FROM events)") == ["1"]

    cases = {"SELECT count(DISTINCT run) FROM (SELECT (SELECT new_id(1)) AS run FROM events)": ["1"],
             "WITH this AS (SELECT new_id(1) AS run) SELECT count(DISTINCT run) FROM events, this": ["1"],
             keyed.format("(VALUES (1), (2), (3)) t(k)"): ["3"],
             keyed.format("range(1, 4) t(k)"): ["3"]}
    wrong = [f"{query} gave {seen}, and not {want}" for query, want in cases.items() if (seen := answer(c, query)) not in (None, want)]
    verdict(not wrong, "; ".join(wrong) or "each row had one value")
