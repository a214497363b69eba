"""Two lookups by range, one of an address's country and one of a time's tariff, must end about as soon as either alone.

The tables have 200,000, 30,000 and 30,000 rows, and DuckDB needs well under a second. The control is the same query with
LEFT JOINs, which braid does not reorder; every click has both partners, so its answer is the same. The job may run for 60 s, and spill 1 GB.
"""
import time

from trial import *

TABLES = {
    "clicks": "SELECT i * 7919 % 3000000 AS ip, TIMESTAMP '2024-03-01' + to_seconds(i * 13 % 1800000) AS ts FROM range(SITE * 100000, SITE * 100000 + 100000) r(i)",
    "blocks": "SELECT i * 100 AS first_ip, i * 100 + 99 AS last_ip, i % 3 AS country FROM range(SITE * 15000, SITE * 15000 + 15000) r(i)",
    "tariffs": "SELECT TIMESTAMP '2024-03-01' + to_minutes(i) AS began, began + INTERVAL 59 SECOND AS ended, i % 7 AS price FROM range(SITE * 15000, SITE * 15000 + 15000) r(i)",
}
SCENE = "".join(f"CREATE TABLE {name} AS {rows.replace('SITE', '0')} UNION ALL {rows.replace('SITE', '1')};" for name, rows in TABLES.items())
QUERY = """SELECT country, count(*), sum(price) FROM clicks {0} blocks ON ip BETWEEN first_ip AND last_ip
    {0} tariffs ON ts BETWEEN began AND ended GROUP BY country ORDER BY country"""
began = time.time()
want = [",".join(map(str, row)) for row in duck(SCENE + QUERY.format("JOIN"))]
print(f"DuckDB took {time.time() - began:.1f} s")

with cluster("ab") as t:
    for name, rows in TABLES.items():
        t.table(name, rows)

    def ask(join, max_time):
        began = time.time()
        code, out, error = t.at("a", "sql", "--format", "csv", "--max-time", max_time, "--max-spill", "1GB", QUERY.format(join), limit=300)
        print(f"{join} took {time.time() - began:.1f} s")
        return out.splitlines()[1:] if code == 0 else error

    control = ask("LEFT JOIN", "240s")
    assert control == want, control
    got = ask("JOIN", "60s")
    verdict(got == want, got)
