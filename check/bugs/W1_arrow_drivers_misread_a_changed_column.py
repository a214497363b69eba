"""A Postgres client gets the right values or an error, also if a table's columns change under a statement (docs/analysts.md).

ADBC, which pandas and Polars use, has a query described, and then reads `COPY (query)` in binary by that description.
An attached folder gains a file with the first fraction in kg. In the control the new file has a whole number.
"""
import json
import os

import adbc_driver_postgresql.dbapi as adbc
from plain import plain
from trial import verdict

with plain("a/1") as c:
    (shared := c.root / "shared").mkdir()
    with open(c.folder("a/1") / "node.yaml", "a") as config:
        config.write(f"attach:\n  folders: [{shared}]\n")
    c.stop()
    c.start("a/1")
    c.settle()
    os.environ.update(json.loads(c.must("env", "--json")))

    def read(table):
        try:
            with adbc.connect("postgresql://") as connection, connection.cursor() as cursor:
                cursor.execute(f"SELECT route, kg FROM {table} ORDER BY route")
                return cursor.fetch_arrow_table()["kg"].to_pylist()
        except (adbc.Error, OSError) as error:
            print(table, "gave an error:", error)

    def after_a_file_with(table, kg):
        (shared / table).mkdir()
        (shared / table / "monday.csv").write_text("route,kg\nA,10\nB,20\n")
        c.must("attach", table, shared / table)
        assert read(table) == [10, 20]
        (shared / table / "tuesday.csv").write_text(f"route,kg\nC,{kg}\n")
        return read(table)

    assert after_a_file_with("control", 3) == [10, 20, 3]
    got = after_a_file_with("widened", 2.5)
    assert read("widened") == [10, 20, 2.5]  # the next query is right
verdict(got in (None, [10, 20, 2.5]), f"ADBC read {got} for [10, 20, 2.5]")
