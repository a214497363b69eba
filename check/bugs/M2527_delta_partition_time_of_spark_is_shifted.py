"""A job gets the rows that Delta's own library does, or the table is refused (promise 40b).

The log imitates Spark's in Berlin, which gives a partition's time by the local clock. The column `copy` has the same instant.
The control's log gives it in UTC with a Z, as newer versions do.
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

    def play(table, value):
        instant = datetime.datetime(2027, 1, 3, 23, tzinfo=datetime.UTC)
        deltalake.write_deltalake(shared / table, pyarrow.table({"ts": [instant], "copy": [instant]}), partition_by=["ts"])
        log = shared / table / "_delta_log" / f"{0:020}.json"
        actions = [json.loads(line) for line in log.read_text().splitlines()]
        for action in actions:
            if "add" in action:
                action["add"]["partitionValues"]["ts"] = value
            if "commitInfo" in action:
                action["commitInfo"] = {"operation": "WRITE", "engineInfo": "Apache-Spark/4.0.1 Delta-Lake/4.0.0"}
        log.write_text("".join(json.dumps(action) + "\n" for action in actions))
        attached = c.run("attach", table, shared / table, limit=180)
        assert attached[0] is not None, attached
        return attached[0] == 0 and c.must("sql", "--format", "csv", "--time-zone", "Europe/Berlin", f"SELECT ts = copy FROM {table}").splitlines()[1:]

    control = play("control", "2027-01-03T23:00:00.000000Z")
    assert control == ["true"], control
    seen = play("scans", "2027-01-04 00:00:00")
    if seen is False:
        for zone, want in ("UTC", "false"), ("Europe/Berlin", "true"):
            c.must("attach", "scans", shared / "scans", "--writer-zone", zone, limit=180)
            assert c.must("sql", "--format", "csv", "SELECT ts = copy FROM scans").splitlines()[1:] == [want], zone
    verdict(seen is False or seen == control, seen)
