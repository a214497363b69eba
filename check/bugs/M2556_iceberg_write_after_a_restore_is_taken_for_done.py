"""Once a statement has changed a SQL table, `braid get --replace` writes it to Iceberg again (docs/table-formats.md; promise 128).

After a backup, two SQL tables are changed and written to Iceberg. The ledger is restored, and each gets a statement with other rows. The Iceberg tables
must then be replaced. The control is a table that was last written to Iceberg as the backup has it.
"""
import json
import os
import threading
from http.server import BaseHTTPRequestHandler, HTTPServer

from plain import plain
from pyiceberg.catalog.sql import SqlCatalog
from pyiceberg.io.pyarrow import PyArrowFileIO
from pyiceberg.schema import Schema
from pyiceberg.table import CommitTableRequest
from restoring import restore_backup
from sources import Store
from trial import verdict


class Mirror(PyArrowFileIO):
    """Gives pyiceberg the store's objects as local files."""

    def new_input(self, location):
        key = location.removeprefix("s3://logs/")
        (path := c.root / "mirror" / key).parent.mkdir(parents=True, exist_ok=True)
        if key in store.objects:
            path.write_bytes(store.objects[key])
        return super().new_input(str(path))

    new_output = new_input


class Rest(BaseHTTPRequestHandler):
    def log_message(self, *_):
        pass

    def answer(self, status, body):
        self.send_response(status)
        self.end_headers()
        self.wfile.write(json.dumps(body).encode())

    def do_GET(self):
        if self.path.startswith("/v1/config"):
            self.answer(200, {"defaults": {}, "overrides": {}})
        elif catalog.table_exists(key := ("reports", self.path.split("?")[0].split("/")[-1])):
            table = catalog.load_table(key)
            self.answer(200, {"metadata-location": table.metadata_location, "metadata": json.loads(table.metadata.model_dump_json())})
        else:
            self.answer(404, {"error": {"message": "not found"}})

    def do_POST(self):
        body = self.rfile.read(int(self.headers["Content-Length"]))
        if self.path.endswith("/tables"):
            new = json.loads(body)
            catalog.create_table(("reports", new["name"]), Schema.model_validate(new["schema"]), "s3://logs/" + new["name"], properties=new["properties"])
        else:
            change = CommitTableRequest.model_validate_json(body)
            catalog.commit_table(catalog.load_table(("reports", self.path.split("/")[-1])), change.requirements, change.updates)
        self.answer(200, {})


store, rest = Store({}), HTTPServer(("127.0.0.1", 0), Rest)
threading.Thread(target=rest.serve_forever, daemon=True).start()
os.environ.update(AWS_ENDPOINT_URL=store.url, AWS_ENDPOINT_URL_S3=store.url, AWS_REGION="us-east-1", AWS_ACCESS_KEY_ID="none", AWS_SECRET_ACCESS_KEY="none",
                  AWS_EC2_METADATA_DISABLED="true", PYICEBERG_CATALOG__LAKE__URI=f"http://127.0.0.1:{rest.server_port}")

with plain("a/1") as c:
    catalog = SqlCatalog("test", uri=f"sqlite:///{c.root}/catalog.db", **{"py-io-impl": "__main__.Mirror"})
    catalog.create_namespace("reports")

    def publish(name):
        said = c.run("get", name, f"iceberg://lake/reports/{name}", "--replace", limit=180)
        assert said[0] is not None and catalog.table_exists(("reports", name)), said
        return sorted(catalog.load_table(("reports", name)).scan().to_arrow()["k"].to_pylist()), said

    forgotten = {"control": [], "level": [10], "behind": [10, 20]}
    for name in forgotten:
        c.must("sql", f"CREATE TABLE {name} AS SELECT 1 AS k")
    c.must("backup", c.root / "backup")
    for name, values in forgotten.items():
        for k in values:
            c.must("sql", f"INSERT INTO {name} VALUES ({k})")
        assert (first := publish(name))[0] == [1, *values], first

    restore_backup(c)
    for name in forgotten:
        c.must("sql", f"INSERT INTO {name} VALUES (500)")
    control, level, behind = map(publish, forgotten)
    assert control[0] == [1, 500], control
    verdict(level[0] == behind[0] == [1, 500], f"each Iceberg table should have [1, 500]; they and the commands gave {level} and {behind}")
