"""A later load may widen DATE to TIMESTAMP, and the table's values stay readable (docs/files.md).

An attached Delta table has a date beyond the last TIMESTAMP. The load may be refused, but the date must still be read. The control has the year 9999.
"""
import json
from trial import *

with cluster("a") as t:
    shared = t.file("shared/_", "").parent
    for config in (t.root / "disk").glob("*/nodes/a/*/node.yaml"):
        config.write_text(config.read_text() + f"attach:\n  folders: [{shared}]\n")
    t.event("kill: a, for: 1s")

    def as_delta(file):
        schema = {"type": "struct", "fields": [{"name": "d", "type": "date", "nullable": True, "metadata": {}}]}
        actions = [
            {"protocol": {"minReaderVersion": 1, "minWriterVersion": 2}},
            {"metaData": {"id": "a", "format": {"provider": "parquet"}, "schemaString": json.dumps(schema), "partitionColumns": [], "configuration": {}}},
            {"add": {"path": file.name, "size": file.stat().st_size, "partitionValues": {}, "modificationTime": 1, "dataChange": True}},
        ]
        t.file(f"shared/{file.parent.name}/_delta_log/{0:020}.json", "".join(json.dumps(action) + "\n" for action in actions))
        return file.parent

    def is_read_after_a_timestamp(year):
        table = f"delta_{year}"
        t.must("a", "attach", table, as_delta(t.file(f"shared/{table}/first.parquet", select=f"SELECT DATE '{year}-01-01' AS d")))
        is_read = lambda: f"{year}-01-01" in t.at("a", "sql", f"SELECT d FROM {table}")[1]
        assert is_read()
        if t.at("a", "load", table, t.file(f"{table}/later.parquet", select="SELECT TIMESTAMP '2027-01-04 03:04:05' AS d"))[0] != 0:
            t.at("a", "forgo", table)
        return is_read()

    assert is_read_after_a_timestamp(9999)
    kept = is_read_after_a_timestamp(300000)
verdict(kept, "the date is read" if kept else "the date can no longer be read")
