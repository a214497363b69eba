"""An output's input is corrected. `braid sql` warns whoever reads that output, and a Postgres client is told nothing."""
import re

import psycopg
from plain import plain
from trial import verdict

with plain("a/0", "b/0") as c:
    c.load("a", "scans", [1], "p=1")
    c.must("submit", "--name", "total", "SELECT sum(k) AS s FROM scans", "--wait")
    c.load("a", "scans", [2], "p=1", "--replace")
    host, port = c.nodes["a/0"].split(":")
    token = re.search(r"token: (.*)", (c.root / "a.yaml").read_text())[1]

    def ask(query):
        control = c.sql(query, site="a")
        assert control[1] == ["1"] and "replaced since" in control[2], control
        notices = []
        with psycopg.connect(host=host, port=port, user="braid", dbname="braid", password=token, sslmode="require", autocommit=True) as db:
            db.add_notice_handler(lambda notice: notices.append(notice.message_primary))
            return db.execute(query).fetchall(), notices

    seen = [ask("FROM total"), ask("FROM total ORDER BY s")]  # a direct read, and a job
    verdict(all("replaced" in " ".join(notices) for _, notices in seen), seen)
