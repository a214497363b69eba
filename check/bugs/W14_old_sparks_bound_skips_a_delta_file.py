"""A filter changes no answer by skipping files: each value equals a run over all of the job's input (promise 1).

Spark 3.5 with Delta 3.3 cuts the seconds off a zone's offset in a file's statistics. In Europe/Paris it writes midnight of 1900-01-01, UTC, as
1900-01-01T00:09:21.000+00:09, which is 21 s late. The log here has those bounds, as that writer gave them. The control has Delta 4's, which keep the seconds.
"""
import json

from plain import plain
from trial import duck, verdict

with plain("a/1") as c:
    (shared := c.root / "shared").mkdir()
    with open(c.folder("a/1") / "node.yaml", "a") as config:
        config.write(f"attach:\n  folders: [{shared}]\n")
    c.stop()
    c.start("a/1")
    c.settle()

    def count(name, offset):
        (log := shared / name / "_delta_log").mkdir(parents=True)
        duck(f"COPY (SELECT if(i < 3, '1900-01-01 00:00:00+00', '2026-12-01 00:00:00+00')::TIMESTAMPTZ AS ts FROM range(5) r(i)) TO '{(file := log.parent / '0.parquet')}'")
        schema = {"type": "struct", "fields": [{"name": "ts", "type": "timestamp", "nullable": True, "metadata": {}}]}
        stats = {"numRecords": 5, "minValues": {"ts": "1900-01-01T00:09:21.000" + offset}, "maxValues": {"ts": "2026-12-01T01:00:00.000+01:00"}, "nullCount": {"ts": 0}}
        (log / f"{0:020}.json").write_text("".join(json.dumps(action) + "\n" for action in [
            {"protocol": {"minReaderVersion": 1, "minWriterVersion": 2}},
            {"metaData": {"id": name, "format": {"provider": "parquet"}, "schemaString": json.dumps(schema), "partitionColumns": [], "configuration": {}}},
            {"add": {"path": file.name, "size": file.stat().st_size, "partitionValues": {}, "modificationTime": 1, "dataChange": True, "stats": json.dumps(stats)}},
        ]))
        c.must("attach", name, log.parent)
        assert c.sql(f"SELECT count_if(ts = '1900-01-01') FROM {name}")[1] == ["3"]
        return c.sql(f"SELECT count(*) FROM {name} WHERE ts = '1900-01-01'")[1]

    assert count("control", "+00:09:21") == ["3"]
    got = count("old", "+00:09")
verdict(got == ["3"], f"the filter found {got} of 3 rows")
