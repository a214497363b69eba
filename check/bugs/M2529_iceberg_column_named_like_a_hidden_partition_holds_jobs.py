"""A job gets the rows that Iceberg's own library does (promise 40b).

A table is partitioned by the UTC day of `ts`, and has the local date in a column `ts_day`. The control names that column `local_day`.
"""
import datetime

import pyarrow
from plain import plain
from pyiceberg.catalog.sql import SqlCatalog
from pyiceberg.transforms import DayTransform
from sources import attachable_folder
from trial import verdict

with plain("a/1") as c:
    shared = attachable_folder(c)
    catalog = SqlCatalog("lake", uri=f"sqlite:///{c.root}/catalog.db", warehouse=f"file://{shared}")
    catalog.create_namespace("n")

    def play(name, column):
        rows = pyarrow.table({"ts": [datetime.datetime(2027, 1, 4, 23, 30, tzinfo=datetime.UTC)], column: [datetime.date(2027, 1, 5)]})
        table = catalog.create_table(("n", name), rows.schema, location=f"file://{shared}/{name}")
        table.update_spec().add_field("ts", DayTransform(), "utc_day").commit()
        table.append(rows)
        c.must("attach", name, shared / name, "--trust-newest")
        code, out, error = c.answer_or_wait(f"SELECT count(*) FROM {name} WHERE {column} = '2027-01-05'")
        return code == 0 and "1" in out.split(), (code, out, error)

    control = play("control", "local_day")
    assert control[0], control
    verdict(*play("scans", "ts_day"))
