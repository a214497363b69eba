"""A MERGE that goes by its source's column names writes all that the source has when it runs, or fails.

The day's file brings a new column, which the target has already. The MERGE is submitted after that load in the control, and before it in the trial.
"""
import datetime
import json

from plain import plain
from trial import verdict

today = datetime.datetime.now(datetime.UTC).date()

def day(n):
    return today - datetime.timedelta(10 - n)


with plain("a/0") as c:
    def load(table, n, text):
        (folder := c.root / table / f"day={day(n)}").mkdir(parents=True)
        (folder / f"{n}.csv").write_text(text)
        c.must("load", table, folder)

    def play(name, waits):
        load(f"{name}_scans", 0, "id,kg\n0,1\n")
        c.must("sql", f"CREATE TABLE {name} AS SELECT 1::BIGINT AS id, 0::BIGINT AS kg, 'old' AS note")
        merge = (f"MERGE INTO {name} t USING (SELECT * EXCLUDE (day) FROM {name}_scans WHERE day = '{day(1)}') s ON t.id = s.id "
                 "WHEN MATCHED THEN UPDATE BY NAME WHEN NOT MATCHED THEN INSERT BY NAME")
        if waits:
            c.must("submit", merge, "--request-id", name)
        load(f"{name}_scans", 1, "id,kg,note\n1,5,wet\n2,6,torn\n")
        job = json.loads(c.must("submit", "--json", merge, "--request-id", name))["id"]
        code = c.run("wait", job, limit=180)[0]
        assert code is not None
        return code, c.sql(f"FROM {name} ORDER BY id")[1]

    right = 0, ["1,5,wet", "2,6,torn"]
    assert (control := play("control", waits=False)) == right, control
    code, rows = play("parcels", waits=True)
verdict((code, rows) in (right, (1, ["1,0,old"])), f"the MERGE exited with {code}, and the table has {rows} and not {right[1]}")
