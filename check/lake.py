"""A Delta table in an attached folder. Its log is written here, by the protocol, while jobs read it."""

import json
import time

COLUMNS = {"lot": "integer", "tag": "string", "units": "integer"}


def root(client):
    return client.world.shelf(client.world.attachers[0]) / "lake"


def commit(client):
    """Swaps all the table's files for those of a new lot. The old ones stay in the folder, as they do until VACUUM."""
    lot, earlier = next(client.lab.serial), client.lab.history().all("commit")
    (log := root(client) / "_delta_log").mkdir(parents=True, exist_ok=True)
    if earlier:
        actions = [
            {"remove": {"path": name, "deletionTimestamp": 0, "dataChange": True}} for name in earlier[-1]["files"]
        ]
    else:
        fields = [{"name": name, "type": kind, "nullable": True, "metadata": {}} for name, kind in COLUMNS.items()]
        table = {"id": "lake", "format": {"provider": "parquet", "options": {}}, "partitionColumns": []}
        table |= {"schemaString": json.dumps({"type": "struct", "fields": fields}), "configuration": {}}
        actions = [{"protocol": {"minReaderVersion": 1, "minWriterVersion": 2}}, {"metaData": table}]
    files = sorted(client.world.write_lot("lake", "all", lot).iterdir())
    for file in files:
        size = (root(client) / file.name).write_bytes(file.read_bytes())
        add = {"path": file.name, "size": size, "partitionValues": {}, "modificationTime": 0, "dataChange": True}
        actions.append({"add": add})
    (log / ".draft").write_text("".join(json.dumps(action) + "\n" for action in actions))
    began = client.lab.now()
    (log / ".draft").rename(log / f"{len(earlier):020}.json")
    client.lab.record("commit", began, lot=lot, files=[file.name for file in files])


def prepare(client):
    commit(client)
    client.ask("attach", "lake", root(client), site=client.world.attachers[0])


def read(client):
    """Commits just before a job, which must see that, and twice while it may be listing or running."""
    commit(client)
    job = client.submit({"query": "lake"})
    for _ in range(2):
        time.sleep(client.draw.uniform(0, 1.5))
        commit(client)
    client.collect(job)
    time.sleep(5)
