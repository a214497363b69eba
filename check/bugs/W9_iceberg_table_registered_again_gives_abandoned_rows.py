"""A job gets the rows that Iceberg's own library does, or waits or fails (docs/table-formats.md).

A table is registered again from an earlier metadata file, as after a bad night, and gets a commit. No commit fails. The newest file in its folder
is then the table's true state, so --trust-newest should give it, or refuse. The control goes back by a rollback. It needs pyiceberg, with SQLAlchemy.
"""
import pyarrow
from plain import plain
from pyiceberg.catalog.sql import SqlCatalog
from trial import verdict

with plain("a/1") as c:
    (shared := c.root / "shared").mkdir()
    with open(c.folder("a/1") / "node.yaml", "a") as config:
        config.write(f"attach:\n  folders: [{shared}]\n")
    c.stop()
    c.start("a/1")
    c.settle()
    catalog = SqlCatalog("lake", uri=f"sqlite:///{c.root}/catalog.db", warehouse=f"file://{shared}")
    catalog.create_namespace("n")
    row = lambda k: pyarrow.table({"k": [k]})

    def after(name, registers):
        table = catalog.create_table(f"n.{name}", row(0).schema)
        table.append(row(1))
        good, snapshot = table.metadata_location, table.current_snapshot().snapshot_id
        c.must("attach", name, table.location().removeprefix("file://"), "--trust-newest")
        for bad in (-1, -2, -3):
            table.append(row(bad))
        if registers:
            catalog.drop_table(f"n.{name}")
            table = catalog.register_table(f"n.{name}", good)
        else:
            table.manage_snapshots().rollback_to_snapshot(snapshot).commit()
        table.append(row(2))
        assert sorted(table.scan().to_arrow()["k"].to_pylist()) == [1, 2]
        code, out, _ = c.answer_or_wait(f"FROM {name} ORDER BY k")
        return out.split()[1:] if code == 0 else None

    assert after("control", registers=False) == ["1", "2"]
    got = after("again", registers=True)
verdict(got in (None, ["1", "2"]), f"the job gave {got}, and pyiceberg [1, 2]")
