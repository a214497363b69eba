"""An Iceberg REST catalog on loopback, over pyiceberg's SQL catalog and a local folder. `braid get` knows it as lake, with the namespace reports."""
import json
import os
import threading
from http.server import BaseHTTPRequestHandler, HTTPServer

from pyiceberg.catalog.sql import SqlCatalog
from pyiceberg.table import CommitTableRequest


def rest_catalog(folder):
    """Its tables must be created with pyiceberg."""
    folder.mkdir()
    catalog = SqlCatalog("lake", uri=f"sqlite:///{folder}/catalog.db", warehouse=f"file://{folder}")
    catalog.create_namespace("reports")

    class Rest(BaseHTTPRequestHandler):
        def log_message(self, *_):
            pass

        def table(self):
            return catalog.load_table(("reports", self.path.split("?")[0].split("/")[-1]))

        def answer(self, body):
            self.send_response(200)
            self.end_headers()
            self.wfile.write(json.dumps(body).encode())

        def do_GET(self):
            if self.path.startswith("/v1/config"):
                return self.answer({"defaults": {}, "overrides": {}})
            table = self.table()
            self.answer({"metadata-location": table.metadata_location, "metadata": json.loads(table.metadata.model_dump_json())})

        def do_POST(self):
            change = CommitTableRequest.model_validate_json(self.rfile.read(int(self.headers["Content-Length"])))
            catalog.commit_table(self.table(), change.requirements, change.updates)
            self.answer({})

    server = HTTPServer(("127.0.0.1", 0), Rest)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    os.environ["PYICEBERG_CATALOG__LAKE__URI"] = f"http://127.0.0.1:{server.server_port}"
    return catalog


def partitioned(catalog, name, schema, column):
    table = catalog.create_table(("reports", name), schema)
    with table.update_spec() as spec:
        spec.add_identity(column)
    return table
