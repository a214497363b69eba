"""A job is never reported finished while an input site's data is missing (promise 2).

An Iceberg table is partitioned by day(ts), and no site has yesterday. A job that names an hour of it by a pattern must wait. The control names the whole day so.
"""
import datetime
import pyarrow
from pyiceberg.catalog.sql import SqlCatalog
from pyiceberg.transforms import DayTransform
from trial import *

noon = datetime.datetime.now(datetime.UTC).replace(hour=12)

with cluster() as t:
    shared = t.file("shared/_", "").parent
    for config in (t.root / "disk").glob("*/nodes/*/*/node.yaml"):
        config.write_text(config.read_text() + f"attach:\n  folders: [{shared}]\n")
    for site in t.sites:
        t.event(f"kill: {site}, for: 1s")
    catalog = SqlCatalog("lake", uri=f"sqlite:///{t.root}/catalog.db", warehouse=f"file://{shared}")
    catalog.create_namespace("n")
    schema = pyarrow.schema([("ts", pyarrow.timestamp("us", "UTC"))])
    for site, days_ago in dict.fromkeys("ab", (4, 3, 2)).items():
        table = catalog.create_table(f"n.{site}", schema)
        with table.update_spec() as spec:
            spec.add_field("ts", DayTransform(), "ts_day")
        table.append(pyarrow.table({"ts": [noon - datetime.timedelta(days=n) for n in days_ago]}, schema=schema))
        t.must(site, "attach", "scans", table.location().removeprefix("file://"), "--trust-newest")

    def count(condition):
        code, out, _ = t.at("c", "sql", "--deadline", "3s", f"SELECT count(*) FROM scans WHERE {condition}")
        return out.split()[-1] if code == 0 else None

    yesterday = noon.date() - datetime.timedelta(days=1)
    assert count(f"ts::VARCHAR LIKE '{yesterday}%'") is None
    pattern = f"ts::VARCHAR LIKE '{yesterday - datetime.timedelta(days=1)} 12:%'"
    assert count(pattern + " AND ts < current_date - 1") == "2"
    rows = [count(f"ts::VARCHAR LIKE '{yesterday} 12:%'"), count(f"replace(ts::VARCHAR, ':', '') = '{yesterday} 123456.789+00'")]  # the second is M404
    if rows == [None, None]:
        advice = t.at("c", "sql", "--deadline", "5s", f"SELECT count(*) FROM scans WHERE {pattern}")[2]
        assert "add an upper bound such as ts < current_date" in advice, advice
    verdict(rows == [None, None], f"the jobs on an hour and an instant of yesterday counted {rows} rows")
