"""A statement "that is reported as cancelled has changed nothing", and an unknown outcome has the code 58000 (docs/analysts.md).

A CREATE waits for a late site when its node dies. The client sends it again with its braid.resend_id at another node, and its statement_timeout
passes while the ledger has no leader. If it is told 57014, the table must never change. The node's death alone can bring that about;
here a second voter is paused, so that the script does not race the election. The control sends it again once the ledger answers.
"""
import json
import os
import signal
import threading

import psycopg
from plain import plain
from trial import verdict

with plain("a/1", "b/1", "c/1") as c:
    token = json.loads(c.must("env", "--json"))["PGPASSWORD"]

    def send(node, name, timeout):
        host, port = c.nodes[node].split(":")
        try:
            with psycopg.connect(host=host, port=port, user="x", dbname="braid", password=token, sslmode="require", autocommit=True) as connection:
                connection.execute(f"SET braid.resend_id = '{name}'; SET statement_timeout = '{timeout}'")
                connection.execute(f"CREATE OR REPLACE TABLE {name}_sum AS SELECT sum(k) AS k FROM {name} WHERE day = '2026-12-02'")
            return "done"
        except psycopg.Error as error:
            return error.sqlstate

    def play(name, paused):
        c.load("a", name, [1], "day=2026-12-01")
        c.load("b", name, [2], "day=2026-12-01")
        c.load("a", name, [10], "day=2026-12-02")
        c.must("sql", f"CREATE TABLE {name}_sum AS SELECT 0 AS k")
        (first := threading.Thread(target=send, args=("a/1", name, "0"))).start()
        assert c.until(lambda: "waiting" in c.must("jobs"), 30), c.must("jobs")
        c.stop("a/1")
        first.join()
        assert c.until(lambda: c.run("jobs", site="c", limit=20)[0] == 0)
        for node in paused:
            os.killpg(c.running[node].pid, signal.SIGSTOP)
        told = send("c/1", name, "2s")
        for node in paused:
            os.killpg(c.running[node].pid, signal.SIGCONT)
        c.start("a/1")
        assert c.until(lambda: c.run("nodes", limit=10)[1].count(" up ") == 3, 60)
        c.load("b", name, [20], "day=2026-12-02")
        assert c.until(lambda: not any(state in c.must("jobs") for state in ("waiting", "running")), 60)
        return told, c.sql(f"FROM {name}_sum")[1]

    def is_right(told, rows):
        return told != "57014" or rows == ["0"]

    control = play("control", [])
    print("control:", control)
    assert is_right(*control), control
    told, rows = play("cut", ["b/1"])
verdict(is_right(told, rows), f"the client was told {told}, and the table went from ['0'] to {rows}")
