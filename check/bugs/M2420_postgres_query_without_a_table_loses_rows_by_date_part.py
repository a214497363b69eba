"""Values are those of a single-site run (promise 1), also for a Postgres client's query that reads no table.

Two of three rows have a nanosecond time in 2024. The controls ask by `year`, and by `braid sql`.
"""
import sys

from plain import plain
from trial import verdict

TIME = "CASE WHEN i < 9 THEN '2024-01-01'::TIMESTAMP_NS ELSE '2025-01-01'::TIMESTAMP_NS END"
COUNT = "SELECT count(*) FROM (VALUES (1), (2), (20)) r(i) WHERE {} = 2024"
CLIENT = "import psycopg, sys; print(psycopg.connect(autocommit=True).execute(sys.argv[1]).fetchone()[0])"

with plain("a/1") as c:
    by_year, by_extract = COUNT.format(f"year({TIME})"), COUNT.format(f"extract(year FROM {TIME})")
    control, seen = (c.must("env", "--", sys.executable, "-c", CLIENT, query) for query in (by_year, by_extract))
    assert control == "2" and c.sql(by_extract, limit=120)[1] == ["2"], control
verdict(seen == "2", f"a Postgres client counts {seen} rows of 2024, for 2")
