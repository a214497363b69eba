"""Over the Postgres port "a CREATE, DROP or ALTER goes on if its connection is lost", and a resend gives its outcome (docs/clients.md).

A CREATE waits for a seal, and its node is restarted with SIGTERM, as a service manager does. Sent again, it must make its table. The control is SIGKILL.
"""
import signal, sys
from concurrent.futures import ThreadPoolExecutor
from plain import plain
from trial import *

CLIENT = "import psycopg, sys; db = psycopg.connect(autocommit=True); [db.execute(sql) for sql in sys.argv[1:]]"

with plain("a/1") as c, ThreadPoolExecutor() as background:
    def restart_during_create(how):
        table = how.name.lower()
        c.load("a", table, [1], "p=1")
        c.must("declare", table, "--sites", "a", "--seal-by", "p")
        send = lambda: c.run("env", "--", sys.executable, "-c", CLIENT, f"SET braid.resend_id = '{table}'", f"CREATE TABLE {table}_sum AS SELECT sum(k) FROM {table} WHERE p = 1")
        first = background.submit(send)
        assert c.until(lambda: "waiting" in c.run("jobs")[1].lower())
        c.running["a/1"].send_signal(how)
        c.running["a/1"].wait(60)
        c.start("a/1")
        assert first.result()[0] != 0
        c.must("seal", table, "p=1", site="a")
        return send()[2][-80:], c.sql(f"FROM {table}_sum")[1]

    assert restart_during_create(signal.SIGKILL) == ("", ["1"])
    error, rows = restart_during_create(signal.SIGTERM)
verdict(rows == ["1"], f"the resend gave {error!r}, and the table has {rows}")
