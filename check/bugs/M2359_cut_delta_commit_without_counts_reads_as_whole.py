"""A Delta commit of two files loses its last line. It should not be read. The control's commit counts its files.
"""
import json

from plain import plain
from sources import attachable_folder
from trial import duck, verdict

SCHEMA = {"type": "struct", "fields": [{"name": "k", "type": "integer", "nullable": True, "metadata": {}}]}

with plain("a/1") as c:
    shared = attachable_folder(c)

    def attach(table, metrics):
        (log := shared / table / "_delta_log").mkdir(parents=True)
        actions = [
            {"commitInfo": {"operation": "WRITE", "operationMetrics": metrics}},
            {"protocol": {"minReaderVersion": 1, "minWriterVersion": 2}},
            {"metaData": {"id": table, "format": {"provider": "parquet"}, "schemaString": json.dumps(SCHEMA), "partitionColumns": [], "configuration": {}}},
        ]
        for k in 1, 10:
            file = log.parent / f"{k}.parquet"
            duck(f"COPY (SELECT {k} AS k) TO '{file}'")
            actions.append({"add": {"path": file.name, "size": file.stat().st_size, "partitionValues": {}, "modificationTime": 1, "dataChange": True}})
        (log / f"{0:020}.json").write_text("".join(json.dumps(action) + "\n" for action in actions[:-1]))
        attached = c.run("attach", table, log.parent, limit=180)
        assert attached[0] is not None, attached
        return attached

    control = attach("control", {"numFiles": "2", "numOutputRows": "2"})
    assert control[0] and "is cut short" in control[2], control
    verdict(attach("t", {})[0] != 0, f"the commit's sum was 11, and a job gave {c.sql('SELECT sum(k) FROM t')}")
