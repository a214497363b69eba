"""M2743: A Parquet file without rows no longer gives its table its types, so queries fail and later text is read as inexact numbers."""
from plain import plain
from trial import duck, verdict

with plain("east/a") as c:
    def begin(table, rows):
        duck(f"COPY (SELECT 0::DECIMAL(18,2) AS amount, '' AS version, DATE '2027-01-01' AS sold LIMIT {rows}) TO '{c.root}/{table}.parquet'")
        c.must("load", table, c.root / f"{table}.parquet", site="east")
        code = c.sql(f"SELECT date_trunc('month', sold), sum(amount) FROM {table} GROUP BY 1")[0]
        assert code is not None
        (text := c.root / f"{table}-more.csv").write_text("amount,version,sold\n0.10,1.10,2027-01-02\n0.20,1.1,2027-01-02\n")
        c.must("load", table, text, site="east")
        return code, c.must("sql", "--format", "csv", f"SELECT sum(amount), count(DISTINCT version) FROM {table} WHERE amount > 0").splitlines()[1]

    assert begin("control", 1) == (0, "0.30,2")
    seen = begin("sales", 0)
    verdict(seen == (0, "0.30,2"), f"the query of the empty table exits with {seen[0]}, and the sum and the count of versions are {seen[1]}")
