"""An output can be written to an Iceberg table that is partitioned by a top-level column (docs/table-formats.md).

The column is named ship-to. The control names it ship_to. The REST catalog is a small server over pyiceberg's SQL catalog.
"""
import json
import os
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pyarrow
from plain import plain
from pyiceberg.catalog.sql import SqlCatalog
from pyiceberg.table import CommitTableRequest
from trial import verdict


class Rest(BaseHTTPRequestHandler):
    def log_message(self, *_):
        pass

    def do_GET(self):
        answer = {"defaults": {}, "overrides": {}}
        if "/tables/" in self.path:
            table = catalog.load_table(("n", self.path.partition("?")[0].split("/")[-1]))
            answer = {"metadata": json.loads(table.metadata.model_dump_json())}
            if self.command == "POST":
                asked = CommitTableRequest.model_validate_json(self.rfile.read(int(self.headers["Content-Length"])))
                catalog.commit_table(table, asked.requirements, asked.updates)
        self.send_response(200)
        self.end_headers()
        self.wfile.write(json.dumps(answer).encode())

    do_POST = do_GET


with plain("a/1") as c:
    catalog = SqlCatalog("lake", uri=f"sqlite:///{c.root}/catalog.db", warehouse=f"file://{c.root}/lake")
    catalog.create_namespace("n")
    server = ThreadingHTTPServer(("127.0.0.1", 0), Rest)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    os.environ.update(PYICEBERG_CATALOG__LAKE__URI=f"http://127.0.0.1:{server.server_port}", TMPDIR=str(c.root))

    def play(name, column):
        catalog.create_table(("n", name), pyarrow.schema({column: pyarrow.string()})).update_spec().add_identity(column).commit()
        c.must("submit", "--wait", "--name", name, f"SELECT 'Lagos' AS \"{column}\"")
        code, _, error = c.run("get", name, f"iceberg://lake/n/{name}", limit=180)
        assert code is not None, error
        return code == 0 and catalog.load_table(("n", name)).scan().to_arrow().to_pylist() == [{column: "Lagos"}], error

    control = play("control", "ship_to")
    assert control[0], control
    verdict(*play("hyphen", "ship-to"))
