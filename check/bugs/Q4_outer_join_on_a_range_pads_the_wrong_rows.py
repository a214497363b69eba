"""A LEFT JOIN on a range of times must pad with NULLs just those scans that have no partner.

The join has a range, one more comparison and an OR. The control leaves out the OR. Plain Python counts
the right answer, since DuckDB 2.0.0 has this fault too; 2.0.1 agrees with Python.
"""
from trial import *

SCANS = """SELECT i AS id, (i % 40)::INT AS depot, TIMESTAMP '2024-03-01' + to_seconds(i * 37 % 200000) AS ts, (i % 30)::INT AS kg
    FROM range(SITE * 5000, SITE * 5000 + 5000) r(i)"""
RULES = """SELECT i AS rule, CASE WHEN i % 10 > 0 THEN (i % 40)::INT END AS depot, TIMESTAMP '2024-03-01' + to_seconds(i * 100) AS began,
    TIMESTAMP '2024-03-01' + to_seconds(i * 100 + 250) AS ended, (i * 7 % 25)::INT AS least_kg FROM range(2000) r(i)"""
QUERY = "SELECT count(*), count(rule) FROM scans s LEFT JOIN rules r ON s.ts BETWEEN r.began AND r.ended AND s.kg >= r.least_kg"
CASES = [("", lambda s, r: True), (" AND (r.depot = s.depot OR r.depot IS NULL)", lambda s, r: r[1] in (s[1], None))]
scans, rules = duck(f"{SCANS.replace('SITE', '0')} UNION ALL {SCANS.replace('SITE', '1')}"), duck(RULES)
during = [(s, [r for r in rules if r[2] <= s[2] <= r[3] and s[3] >= r[4]]) for s in scans]

with cluster("ab") as t:
    t.table("scans", SCANS)
    t.table("rules", RULES, sites="a")
    seen = []
    for more, holds in CASES:
        partners = [sum(holds(s, r) for r in some) for s, some in during]
        seen.append((t.must("a", "sql", "--format", "csv", QUERY + more).splitlines()[1], f"{sum(max(n, 1) for n in partners)},{sum(partners)}"))
    assert seen[0][0] == seen[0][1], seen[0]
    verdict(seen[1][0] == seen[1][1], f"the rows, and those with a partner, are {seen[1][0]}, and should be {seen[1][1]}")
