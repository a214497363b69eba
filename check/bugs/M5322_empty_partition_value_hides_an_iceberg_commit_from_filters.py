"""After `braid get JOB iceberg://...`, readers see all of the job's rows (docs/table-formats.md; promise 128).

The table is partitioned by depot, and one row's depot is the empty text. Braid's manifest list then has no lower bound for the depots, which
to a reader means that all are NULL. So a scan for depot = 'hamburg' skips the whole commit.
One control has another text for that depot. The other is the same rows, written by pyiceberg.
"""
import pyarrow
from plain import plain
from rest_catalog import partitioned, rest_catalog
from trial import verdict

SCHEMA = pyarrow.schema([("depot", pyarrow.string()), ("kg", pyarrow.int64())])

with plain("a/1") as c:
    catalog = rest_catalog(c.root / "lake")

    def scans(name):
        table = catalog.load_table(("reports", name))
        return {depot: table.scan(row_filter=f"depot = '{depot}'").to_arrow()["kg"].to_pylist() for depot in ("hamburg", "lagos")}

    def publish(name, third):
        partitioned(catalog, name, SCHEMA, "depot")
        c.must("submit", "--wait", "--name", name, f"FROM (VALUES ('hamburg', 1), ('lagos', 2), ('{third}', 3)) AS t(depot, kg)")
        return c.run("get", name, f"iceberg://lake/reports/{name}")[0], scans(name)

    wanted = {"hamburg": [1], "lagos": [2]}
    partitioned(catalog, "own", SCHEMA, "depot").append(pyarrow.table({"depot": ["hamburg", "lagos", ""], "kg": [1, 2, 3]}, SCHEMA))
    assert scans("own") == wanted and publish("control", "unknown") == (0, wanted)
    code, seen = publish("depots", "")
    whole = catalog.load_table(("reports", "depots")).scan().to_arrow().num_rows
verdict(seen == wanted if code == 0 else whole == 0, f"braid get exited with {code} and the table has {whole} rows, and scans for each depot give {seen}, for {wanted}")
