"""The files of an Iceberg table "are never read as plain ones" (docs/promises.md, 40a).

The table has the property write.metadata.path, so its own folder holds only data/. One of its two rows is deleted. Attaching the table's root
must give the other row, or be refused. The control lacks that property. It needs pyiceberg, with SQLAlchemy.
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

    def read(name, properties):
        rows = pyarrow.table({"k": [1, 2]})
        table = catalog.create_table(f"n.{name}", rows.schema, properties=properties)
        table.append(rows)
        table.delete("k = 1")
        assert table.scan().to_arrow()["k"].to_pylist() == [2]
        if c.run("attach", name, table.location().removeprefix("file://"), "--trust-newest")[0] == 0:
            code, out, _ = c.answer_or_wait(f"FROM {name} ORDER BY k")
            return out.split()[1:] if code == 0 else None

    assert read("control", {}) == ["2"]
    got = read("apart", {"write.metadata.path": f"file://{shared}/logs/apart"})
verdict(got in (None, ["2"]), f"the job gave {got}, and pyiceberg [2]")
