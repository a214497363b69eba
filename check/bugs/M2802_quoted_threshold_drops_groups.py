"""DuckDB rounds a quoted number to the sum's type. The rule having-threshold does not, and drops groups that pass."""
from trial import cluster, duck, verdict

QUERY = "SELECT customer, max(note) FROM bills GROUP BY customer HAVING sum(amount) >= '33.343'"

with cluster("ab", mbps=8) as t:
    def count(*flags):
        return len(t.must("a", "sql", "--format", "csv", *flags, QUERY, limit=300).splitlines()[1:])

    t.table("bills", "SELECT sha256(i::VARCHAR) AS customer, if(i < 10, 16.67, 1)::DECIMAL(9, 2) AS amount, sha256(i || 'SITE') AS note FROM range(150000) r(i)")
    wanted = len(duck(f"CREATE VIEW bills AS FROM '{t.root}/files/*/bills/0.parquet'; {QUERY}"))
    got, control = count(), count("--placement", "priced,no-bars")
    assert control == wanted == 10, (control, wanted)
verdict(got == wanted, f"the query gives {got} groups, and DuckDB {wanted}")
