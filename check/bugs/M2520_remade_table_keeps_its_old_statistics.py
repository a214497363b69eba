"""A job gets the rows that Delta's own library does, or fails (docs/table-formats.md).

Each night an export makes its folder anew and converts it to a Delta table. The control gives the second night's file another name.
"""
import shutil

import deltalake
import pyarrow
import pyarrow.parquet
from plain import plain
from sources import attachable_folder
from trial import verdict

with plain("a/1") as c:
    shared = attachable_folder(c)

    def export(table, night, file):
        shutil.rmtree(shared / table, ignore_errors=True)
        (shared / table).mkdir()
        pyarrow.parquet.write_table(pyarrow.table({"depot": range(100), "night": [night] * 100}), shared / table / file)
        deltalake.convert_to_deltalake(shared / table)

    def play(table, second_file):
        export(table, 1, "part-0.parquet")
        c.must("attach", table, shared / table)
        export(table, 2, second_file)
        return c.sql(f"SELECT count(*) FROM {table} WHERE night = 2", limit=180)

    control = play("control", "part-1.parquet")
    assert control[:2] == (0, ["100"]), control
    seen = play("stock", "part-0.parquet")
    assert seen[0] is not None, seen
    verdict(seen[0] != 0 or seen[1] == ["100"], seen)
