"""A statement that uses no restricted column can write a partitioned table, at the latest when it is retried (docs/residency.md, docs/scheduling.md).

It waits for site b, whose file brings a new column that is neither restricted nor read. In the control that file has the old columns.
"""
from plain import plain
from trial import verdict

with plain("a/1", "b/1", "c/1") as c:

    def load(site, table, day, text):
        path = c.root / "files" / table / site / f"day={day}" / "rows.csv"
        path.parent.mkdir(parents=True)
        path.write_text(text)
        c.must("load", table, path.parent, site=site)

    def night(table, late_file):
        c.must("declare", table, "--stay-in", "a,b", "--columns", "email")
        for n, (site, day) in enumerate([("a", "2024-03-01"), ("b", "2024-03-01"), ("a", "2024-03-02")]):
            load(site, table, day, f"id,email\n{n},{n}@example.com\n")
        c.must("sql", f"CREATE TABLE {table}_daily PARTITIONED BY (day) AS SELECT 0 AS n, NULL::DATE AS day WHERE false")
        submit = "submit", "--request-id", table, f"INSERT INTO {table}_daily SELECT count(*), day FROM {table} WHERE day = '2024-03-02' GROUP BY day"
        job = c.must(*submit).split()[1]
        assert c.until(lambda: "site b has not loaded" in c.must("status", job))
        load("b", table, "2024-03-02", late_file)
        tries = [c.run(*submit, "--wait", *flags) for flags in ([], ["--retry"], ["--retry"])]
        assert all(code is not None for code, _, _ in tries), tries
        code, rows, error = c.sql(f"FROM {table}_daily", site="a", limit=90)
        assert code == 0, error
        return rows, [(code, error) for code, _, error in tries]

    assert night("control", "id,email\n3,3@example.com\n")[0] == ["2,2024-03-02"], "the control failed"
    rows, tries = night("customers", "id,email,tier\n3,3@example.com,gold\n")
    verdict(rows == ["2,2024-03-02"], f"the table has {rows}; the statement and its two retries gave {tries}")
