"""Each reader of a WITH entry runs its ASOF JOIN again, and they break its ties in different ways."""
from plain import plain
from trial import duck, verdict

TABLES = {
    "orders": "SELECT i * 2 + SITE AS id, i % 7 AS currency, i % 1000 AS minute, md5(i || 'SITE') AS note FROM range(50000) r(i)",
    "untied": "SELECT i * 2 + SITE AS rate, i % 7 AS currency, i * 2 + SITE AS minute FROM range(1500) r(i)",
    "tied": "SELECT i * 2 + SITE AS rate, i % 7 AS currency, i * 37 % 20 * 50 AS minute FROM range(1500) r(i)",
}
# Some of the entry's rows, less all of them. Nothing is left, however ties are broken.
QUERY = """WITH priced AS MATERIALIZED (SELECT id, note, rate, currency FROM orders ASOF JOIN {} USING (currency, minute))
SELECT count(*) FROM (SELECT id, note, rate FROM priced WHERE currency = 3 EXCEPT SELECT id, note, rate FROM priced)"""

with plain("a/0", "b/0") as c:
    for table, select in TABLES.items():
        for number, site in enumerate("ab"):
            path = c.root / f"{table}-{site}.parquet"
            duck(f"COPY ({select.replace('SITE', str(number))}) TO '{path}'")
            c.must("load", table, path, site=site)
    tables = "".join(f"CREATE TABLE {table} AS FROM '{c.root}/{table}-*.parquet'; " for table in TABLES)
    assert duck(tables + QUERY.format("tied")) == [(0,)]
    control, left = (c.must("sql", "--format", "csv", QUERY.format(rates), limit=180).splitlines()[1] for rates in ("untied", "tied"))
    assert control == "0", control
verdict(left == "0", f"{left} rows of a WITH entry are not among that entry's rows; DuckDB gives 0")
