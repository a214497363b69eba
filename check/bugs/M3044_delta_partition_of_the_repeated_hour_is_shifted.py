"""A Spark partition's time that occurs twice in its zone is the first of the two, as in Java, or the table is refused (promise 40b).

The log imitates Spark's in Berlin. The column `copy` has the same instant. The control is the same hour of the day before.
"""
import datetime
import json

import deltalake
import pyarrow
from plain import plain
from sources import attachable_folder
from trial import verdict

with plain("a/1") as c:
    shared = attachable_folder(c)

    def play(table, day):
        instant = datetime.datetime(2026, 10, day, tzinfo=datetime.UTC)
        deltalake.write_deltalake(shared / table, pyarrow.table({"ts": [instant], "copy": [instant]}), partition_by=["ts"])
        log = shared / table / "_delta_log" / f"{0:020}.json"
        actions = [json.loads(line) for line in log.read_text().splitlines()]
        for action in actions:
            if "add" in action:
                action["add"]["partitionValues"]["ts"] = f"2026-10-{day} 02:00:00"
            if "commitInfo" in action:
                action["commitInfo"] = {"operation": "WRITE", "engineInfo": "Apache-Spark/3.5.1 Delta-Lake/3.1.0"}
        log.write_text("".join(json.dumps(action) + "\n" for action in actions))
        attached = c.run("attach", table, shared / table, "--writer-zone", "Europe/Berlin", limit=180)
        assert attached[0] in (0, 3), attached
        return attached[0] == 0 and c.must("sql", "--format", "csv", f"SELECT ts - copy FROM {table}").splitlines()[1:]

    control, seen = play("control", 24), play("scans", 25)
    assert control == ["00:00:00"], control
verdict(seen is False or seen == control, seen)
