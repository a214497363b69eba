"""After `braid get JOB iceberg://...`, pyiceberg can still read the table (docs/table-formats.md; promise 128).

The table is partitioned by a DECIMAL(10, 0), as an id from Oracle often is, and has a row that pyiceberg wrote. Braid appends one, and exits with 0.
Its manifest leaves out the decimal's scale, and pyiceberg then fails on every scan of the whole table. The control has a DECIMAL(10, 2).
"""
import decimal

import pyarrow
from plain import plain
from rest_catalog import partitioned, rest_catalog
from trial import verdict

with plain("a/1") as c:
    catalog = rest_catalog(c.root / "lake")

    def publish(name, scale):
        schema = pyarrow.schema([("depot", pyarrow.decimal128(10, scale)), ("kg", pyarrow.int64())])
        partitioned(catalog, name, schema, "depot").append(pyarrow.table({"depot": [decimal.Decimal(11)], "kg": [1]}, schema))
        scan = lambda: sorted(catalog.load_table(("reports", name)).scan().to_arrow()["kg"].to_pylist())
        assert scan() == [1]
        c.must("submit", "--wait", "--name", name, "SELECT 12 AS depot, 2 AS kg")
        code = c.run("get", name, f"iceberg://lake/reports/{name}")[0]
        try:
            return code, scan()
        except KeyError as error:
            return code, repr(error)

    assert (control := publish("control", 2)) == (0, [1, 2]), control
    code, seen = publish("depots", 0)
verdict(seen == ([1] if code else [1, 2]), f"braid get exited with {code}, and pyiceberg's scan of the table gives {seen}")
