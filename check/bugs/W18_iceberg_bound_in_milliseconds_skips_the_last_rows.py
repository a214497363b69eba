"""A filter changes no answer by skipping files: each value equals a run over all of the job's input (promise 1).

Where Iceberg's log is made from Delta's, as by UniForm, a file's latest time is cut to the millisecond. The bound is cut by hand here. A filter for the rows
after a time in that millisecond must find the last row. The control has the exact bound. It needs pyiceberg, with SQLAlchemy.
"""
import datetime
import struct

import pyarrow
import pyarrow.parquet
from plain import plain
from pyiceberg.catalog.sql import SqlCatalog
from pyiceberg.io.pyarrow import parquet_file_to_data_file
from trial import verdict

times = [datetime.datetime(2026, 3, 2, 9, 30, 0, micros, datetime.UTC) for micros in (100_000, 250_640)]
rows = pyarrow.table({"seen": pyarrow.array(times, pyarrow.timestamp("us", "UTC"))})

with plain("a/1") as c:
    (shared := c.root / "shared").mkdir()
    with open(c.folder("a/1") / "node.yaml", "a") as config:
        config.write(f"attach:\n  folders: [{shared}]\n")
    c.stop()
    c.start("a/1")
    c.settle()
    catalog = SqlCatalog("lake", uri=f"sqlite:///{c.root}/catalog.db", warehouse=f"file://{shared}")
    catalog.create_namespace("n")

    def count(name, unit):
        table = catalog.create_table(f"n.{name}", rows.schema)
        pyarrow.parquet.write_table(rows.cast(table.schema().as_arrow()), path := f"{table.location().removeprefix('file://')}/0.parquet")
        file = parquet_file_to_data_file(table.io, table.metadata, f"file://{path}")
        file.upper_bounds[1] = struct.pack("<q", struct.unpack("<q", file.upper_bounds[1])[0] // unit * unit)
        with table.transaction() as change, change.update_snapshot().fast_append() as append:
            append.append_data_file(file)
        c.must("attach", name, table.location().removeprefix("file://"), "--trust-newest")
        assert c.sql(f"SELECT count_if(seen > '2026-03-02 09:30:00.2501') FROM {name}")[1] == ["1"]
        return c.sql(f"SELECT count(*) FROM {name} WHERE seen > '2026-03-02 09:30:00.2501'")[1]

    assert count("control", unit=1) == ["1"]
    got = count("cut", unit=1000)
verdict(got == ["1"], f"the filter found {got} of 1 row")
