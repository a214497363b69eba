"""A MERGE that has waited fails if it would undo a statement that was submitted after it.

An upsert of customer 7 waits for its day's rows. A later DELETE removes customer 7, who must stay away. In the control the upsert also updates customer 8.
"""
import datetime
import json

from plain import plain
from trial import verdict

today = datetime.datetime.now(datetime.UTC).date()

def day(n):
    return today - datetime.timedelta(10 - n)


with plain("a/0") as c:
    def play(table, keys):
        c.load("a", f"{table}_changes", [0], f"day={day(0)}")
        c.must("sql", f"CREATE TABLE {table} AS SELECT range AS k, 0 AS version FROM range(7, 9)")
        merge = (f"MERGE INTO {table} t USING (SELECT k FROM {table}_changes WHERE day = '{day(1)}') s ON t.k = s.k "
                 "WHEN MATCHED THEN UPDATE SET version = 1 WHEN NOT MATCHED THEN INSERT VALUES (s.k, 1)")
        job = json.loads(c.must("submit", "--json", merge))["id"]
        delete = json.loads(c.must("submit", "--json", f"DELETE FROM {table} WHERE k = 7"))["id"]

        def has_decided():
            status = json.loads(c.must("status", "--json", delete))
            return status["job"]["state"] == "finished" or job in status["waiting"]

        assert c.until(has_decided, 180)
        c.load("a", f"{table}_changes", keys, f"day={day(1)}")
        code = c.run("wait", job, limit=180)[0]
        assert code is not None
        c.must("wait", delete, limit=180)
        return code, c.sql(f"SELECT k FROM {table} ORDER BY k")[1]

    control = play("control", [7, 8])
    assert control[1] == ["8"], control
    code, left = play("customers", [7])
verdict(left == ["8"], f"the MERGE exited with {code} after the later DELETE of customer 7, and the table has {left}")
