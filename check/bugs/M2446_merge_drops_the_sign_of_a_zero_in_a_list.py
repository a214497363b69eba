"""A MERGE writes the values that its source has, as DuckDB does. Here -0.0 is in a list. In the control it is a plain DOUBLE."""
import duckdb
from plain import plain
from trial import verdict

with plain("a/1") as c:
    def play(table, form):
        statements = [f"CREATE TABLE {table} AS SELECT 1 AS k, {form.format('1')} AS v",
                      f"CREATE TABLE {table}_in AS SELECT 1 AS k, {form.format('-0.0')} AS v",
                      f"MERGE INTO {table} t USING {table}_in s ON t.k = s.k WHEN MATCHED THEN UPDATE SET v = s.v"]
        for statement in statements:
            c.must("sql", statement)
            duckdb.execute(statement)
        query = f"SELECT v::VARCHAR FROM {table}"
        return c.must("sql", "--format", "csv", query).splitlines()[1], duckdb.execute(query).fetchone()[0]

    assert play("control", "'{}'::DOUBLE") == ("-0.0", "-0.0")
    seen, wanted = play("lists", "['{}'::DOUBLE]")
    verdict(seen == wanted, f"the table has {seen} for {wanted}")
