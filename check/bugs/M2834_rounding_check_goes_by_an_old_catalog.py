"""A number that comes as a string is compared exactly, or refused (docs/clients.md).

A connection stays open at b, as in a pool. While b is cut off, a table is replaced at a. The connection then asks for its rows, and gets them once b is back.
The control asks again after that.
"""
import subprocess
import sys

from trial import BRAID, cluster, verdict

CLIENT = """
import psycopg, sys
with psycopg.connect(autocommit=True) as db:
    for table in sys.stdin:
        try:
            print(db.execute(f"SELECT count(*) FROM {table} WHERE price >= %s", ["0.251"]).fetchone()[0], flush=True)
        except psycopg.Error as error:
            print("error:", repr(error), flush=True)
"""
ROWS = "SELECT unnest([0.25, 0.26])::DECIMAL(10, 2) AS price"

with cluster() as c:
    c.must("a", "sql", "CREATE TABLE prices AS SELECT 0.26::DOUBLE AS price")
    client = subprocess.Popen([BRAID, "lab", "exec", "b", "--", BRAID, "env", "--", sys.executable, "-c", CLIENT],
                              env=c.env, text=True, stdin=subprocess.PIPE, stdout=subprocess.PIPE)

    def ask(table, meanwhile=lambda: None):
        print(table, file=client.stdin, flush=True)
        meanwhile()
        return client.stdout.readline().strip()

    def set_links(mbps):
        for other in "ac":
            c.event(f"link: [b, {other}], mbps: {mbps}")

    def end_cut():
        assert c.at("b", "sql", "--patience", "3s", "FROM prices", limit=180)[0] not in (0, None)  # a query that was sent later has been through the node
        set_links(500)

    try:
        assert ask("prices") == "1"
        set_links(0)
        c.must("a", "sql", f"CREATE OR REPLACE TABLE prices AS {ROWS}")
        got = ask("prices", end_cut)
        assert (control := ask("prices")) == "1", control
    finally:
        client.communicate()
verdict(got == "1" or got.startswith("error"), f"one price is at least 0.251, and the connection counted {got}")
