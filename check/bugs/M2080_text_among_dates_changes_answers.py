"""A file with other text in a column of dates or UUIDs must not change what a query says of the rows before it."""
from trial import cluster, verdict

UUID = "f50e8400-e29b-41d4-a716-446655440000"
QUERY = f"""SELECT count(*) FILTER (day >= '2027-01-05'), count(*) FILTER (n = 1 AND day >= '2027-01-04 00:00:00'),
    count(*) FILTER (id = '{UUID.upper()}'), max(day) FROM t"""

with cluster("a") as t:
    t.must("a", "load", "t", t.file("first.jsonl", f'{{"n": 1, "day": "2027-01-04", "id": "{UUID}"}}\n'))
    before = t.rows(QUERY)
    code, _, error = t.at("a", "load", "t", t.file("second.jsonl", '{"n": 2, "day": "N/A", "id": "none"}\n'))
    if code != 0:
        t.must("a", "load", "t", t.file("second.jsonl", '{"n": 2, "day": null, "id": null}\n'))
    after = t.rows(QUERY)
verdict(before == after == ["0,1,1,2027-01-04"] and "does not fit" in error, (before, after, error))
