"""A file without rows is never refused (docs/reloading.md), and adds nothing to any answer.

On a quiet night an export builds its frame from empty lists, to which pandas gives the type double. One such file has only the ids, and the other
also a column of text. Both must load and change nothing. In the control the empty files have the table's types.
"""
import pandas

from plain import plain
from trial import *

with plain("a/1") as c:
    def play(table, typed):
        busy = pandas.DataFrame({"id": [123], "depot": ["HAM"]})
        busy.to_parquet(path := c.root / f"{table}.parquet")
        c.must("load", table, path)
        codes = []
        for columns in ["id"], ["id", "depot"]:
            quiet = busy[columns].iloc[:0] if typed else pandas.DataFrame({column: [] for column in columns})
            quiet.to_parquet(path := c.root / f"{table}{len(columns)}.parquet")
            codes.append(c.run("load", table, path)[0])
        c.run("forgo", table)
        return codes, c.sql(f"SELECT depot || '-' || id FROM {table}")[1]

    control = play("control", True)
    assert control == ([0, 0], ["HAM-123"]), control
    quiet = play("quiet", False)
    verdict(quiet == control, quiet)
