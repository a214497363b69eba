"""An INT96 is a TIMESTAMP if Arrow's note says that it has no zone (docs/files.md).

A struct has a local time beside one in UTC, and a job in Tokyo asks for the local date. In the control, neither has a zone.
"""
import datetime

import pyarrow
import pyarrow.parquet
from plain import plain
from trial import verdict

with plain("a/1") as c:
    def play(table, zone):
        time = datetime.datetime.fromisoformat("2027-01-04 23:00")
        kind = pyarrow.struct({"sent": pyarrow.timestamp("us", zone), "clock": pyarrow.timestamp("us")})
        rows = pyarrow.table({"scan": pyarrow.array([{"sent": time, "clock": time}], kind)})
        pyarrow.parquet.write_table(rows, path := c.root / f"{table}.parquet", flavor="spark")
        loaded = c.run("load", table, path, limit=180)
        assert loaded[0] is not None, loaded
        return loaded[0] == 0 and c.must("sql", "--time-zone", "Asia/Tokyo", "--format", "csv", f"SELECT scan.clock::DATE FROM {table}").splitlines()[1:]

    control = play("control", None)
    assert control == ["2027-01-04"], control
    seen = play("scans", "UTC")
    verdict(seen is False or seen == control, seen)
