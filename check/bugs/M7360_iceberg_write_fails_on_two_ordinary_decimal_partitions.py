"""`braid get` writes an output to an Iceberg table that has identity partitions (docs/table-formats.md).

The table is partitioned by a DECIMAL(38, 2), and the output has 0.00 and -0.01. DuckDB gives those one hash, so the command always fails.
The control has 0.00 and -0.02.
"""
import pyarrow
from plain import plain
from rest_catalog import partitioned, rest_catalog
from trial import verdict


def publish(name, second):
    partitioned(catalog, name, pyarrow.schema([("rate", pyarrow.decimal128(38, 2))]), "rate")
    c.must("submit", "--wait", "--name", name, f"SELECT unnest([0.00, {second}])::DECIMAL(38, 2) AS rate")
    error = c.run("get", name, f"iceberg://lake/reports/{name}")[2]
    return catalog.load_table(("reports", name)).scan().to_arrow().num_rows, error


with plain("a/1") as c:
    catalog = rest_catalog(c.root / "lake")
    assert publish("control", "-0.02")[0] == 2
    rows, error = publish("rates", "-0.01")
verdict(rows == 2, f"the table has {rows} of 2 rows: {error}")
