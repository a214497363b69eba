"""A job waits for each site that "lacks a date that the job's filter does not rule out" (docs/analysts.md), also on Iceberg tables with "changed partition specs" (docs/table-formats.md).

Both sites change their table from month(ts) to day(ts), and then write the 11th to the 14th by day. Only site a has the 15th. A job on the 14th must finish, and one on the 15th
must wait for b. One table was changed on the 10th of that month, and another a month earlier. The control had day(ts) from the start. It needs pyiceberg, with SQLAlchemy.
"""
import datetime

import pyarrow
from plain import plain
from pyiceberg.catalog.sql import SqlCatalog
from pyiceberg.transforms import DayTransform, MonthTransform
from trial import verdict

last_month = datetime.datetime.now(datetime.UTC).replace(day=1, hour=12) - datetime.timedelta(days=1)
on = lambda day: last_month.replace(day=day)
rows = lambda times: pyarrow.table({"ts": pyarrow.array(times, pyarrow.timestamp("us", "UTC"))})

with plain("a/1", "b/1") as c:
    (shared := c.root / "shared").mkdir()
    c.stop()
    for node in c.nodes:
        with open(c.folder(node) / "node.yaml", "a") as config:
            config.write(f"attach:\n  folders: [{shared}]\n")
        c.start(node)
    c.settle()
    catalog = SqlCatalog("lake", uri=f"sqlite:///{c.root}/catalog.db", warehouse=f"file://{shared}")
    catalog.create_namespace("n")

    def ask(name, changed, by_month=True):
        for site, last in {"a": 15, "b": 14}.items():
            table = catalog.create_table(f"n.{name}_{site}", rows([]).schema)
            table.update_spec().add_field("ts", *((MonthTransform(), "ts_month") if by_month else (DayTransform(), "ts_day"))).commit()
            table.append(rows([changed]))
            if by_month:
                table.update_spec().remove_field("ts_month").add_field("ts", DayTransform(), "ts_day").commit()
            table.append(rows([on(day) for day in range(11, last + 1)]))
            c.must("attach", name, table.location().removeprefix("file://"), "--trust-newest", site=site)
        count = lambda day: c.answer_or_wait(f"SELECT count(*) FROM {name} WHERE ts >= '{on(day).date()}' AND ts < '{on(day + 1).date()}'")
        whole, (code, _, error) = count(14), count(15)
        print(name, whole[2][:200], error[:200], sep="\n  ")
        return {"the 14th finishes": whole[1].split()[1:] == ["2"], "the 15th waits": code != 0 and "site b has not loaded" in error}

    assert all(ask("control", on(10), by_month=False).values())
    got = {"this_month": ask("this_month", on(10)), "month_before": ask("month_before", on(10) - datetime.timedelta(days=31))}
verdict(all(all(seen.values()) for seen in got.values()), got)
