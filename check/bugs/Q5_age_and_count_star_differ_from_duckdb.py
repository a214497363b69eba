"""Two small differences from DuckDB: age(date) in a job with a time zone, and count(t.*) after a FULL JOIN.

The zone is one whose date is not UTC's just now. The controls are age(date) in UTC, and count(t.*) of a table without a row of only NULLs.
"""
import datetime

from trial import *

ZONE = "Etc/GMT+12" if datetime.datetime.now(datetime.UTC).hour < 11 else "Etc/GMT-14"
TABLES = {"people": "SELECT 1 AS id, DATE '2020-01-15' AS born", "visits": "SELECT unnest([1, 2]) AS id", "blanks": "SELECT unnest([1, NULL]) AS id"}
SCENE = "".join(f"CREATE TABLE {name} AS {rows};" for name, rows in TABLES.items())
AGE, COUNT = "SELECT age(born)::VARCHAR FROM people", "SELECT count(t.*) FROM people FULL JOIN {} t ON people.id = t.id"

with cluster("ab") as t:
    for name, rows in TABLES.items():
        t.table(name, rows, sites="a")
    seen = []
    for zone, query in [("UTC", AGE), ("UTC", COUNT.format("visits")), (ZONE, AGE), ("UTC", COUNT.format("blanks"))]:
        got = t.must("a", "sql", "--format", "csv", "--time-zone", zone, query).splitlines()[1]
        seen.append((f"{query} in {zone}", got, str(duck(f"SET TimeZone = '{zone}'; {SCENE} {query}")[0][0])))
    assert all(got == want for _, got, want in seen[:2]), seen
    wrong = [f"\n{what}: got {got}, DuckDB has {want}" for what, got, want in seen if got != want]
    verdict(not wrong, "".join(wrong))
