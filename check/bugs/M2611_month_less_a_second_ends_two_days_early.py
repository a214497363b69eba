"""A month less a second after 1 March is on 31 March (promise 1), on every way by which SQL reaches DuckDB.

DuckDB takes the second off first, and so lands on 29 March. The control adds the two parts one after the other.
"""
import sys

from plain import plain
from trial import verdict

DAY = "day({} + INTERVAL '1 month -1 second')".format
MARCH = "TIMESTAMPTZ '2024-03-01 00:00:00+00'"
CLIENT = "import psycopg, sys; print(psycopg.connect(autocommit=True).execute(sys.argv[1]).fetchone()[0])"

with plain("a/1") as c:
    def job(query):
        return c.must("sql", "--format", "csv", query, limit=240).splitlines()[-1]

    def postgres(query):
        return c.must("env", "--", sys.executable, "-c", CLIENT, query, limit=240)

    for statement in (f"CREATE TABLE months AS SELECT range AS k, {MARCH} AS began, 0::BIGINT AS last FROM range(2)",
                      f"CREATE VIEW ends AS SELECT {DAY('began')} AS last FROM months",
                      f"CREATE MACRO last_of(t) AS {DAY('t')}",
                      f"INSERT INTO months SELECT 2, began, {DAY('began')} FROM months WHERE k = 0",
                      f"UPDATE months SET last = {DAY('began')} WHERE k = 0",
                      f"MERGE INTO months m USING (SELECT 1 AS k) s ON m.k = s.k WHEN MATCHED THEN UPDATE SET last = {DAY('m.began')}"):
        c.must("sql", statement, limit=240)
    assert job("SELECT min(day(began + INTERVAL 1 MONTH - INTERVAL 1 SECOND)) FROM months") == "31"
    seen = {
        "a job": job(f"SELECT min({DAY('began')}) FROM months"),
        "a step that is not split": job(f"SELECT min({DAY('began')}) FROM months LIMIT 100%"),
        "a view": job("SELECT min(last) FROM ends"),
        "a macro": job("SELECT min(last_of(began)) FROM months"),
        "INSERT, UPDATE and MERGE": job("SELECT min(last) FROM months"),
        "a direct read": postgres(f"SELECT {DAY('began')} FROM months"),
        "a query of no table": postgres(f"SELECT {DAY(MARCH)}"),
    }
verdict(set(seen.values()) == {"31"}, f"the last day of March is {seen}")
