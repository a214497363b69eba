"""A file gives its rows as they are written, matched by its columns' names in any order, or is refused (docs/files.md; promise 40a).

pandas' to_csv leaves the index's name empty. Braid refuses that, and says to pass --header --columns. A later file has two of its columns in
the other order, and its header says so. Its values must not change places. The control has no index, and so needs no flags.
"""
import pandas

from plain import plain
from trial import *

with plain("a/1") as c:
    def play(table, index, *flags):
        for name, frame in ("monday", {"origin": ["HAM"], "dest": ["LOS"], "kg": [5]}), ("tuesday", {"dest": ["OSA"], "origin": ["HAM"], "kg": [7]}):
            pandas.DataFrame(frame).to_csv(path := c.root / f"{table}-{name}.csv", index=index)
            loaded = c.run("load", table, path, *flags)
            assert loaded[0] == 0 or name == "tuesday", loaded
        return loaded, loaded[0] == 0 and c.sql(f"SELECT origin, sum(kg) FROM {table} GROUP BY ALL ORDER BY ALL")

    control = play("control", False)
    assert control[1][1] == ["HAM,12"], control
    loaded, answer = play("indexed", True, "--header", "--columns", "n,origin,dest,kg")
    verdict(loaded[0] in (1, 3) and "tuesday" in loaded[2] or loaded[0] == 0 and answer[1] == ["HAM,12"], (loaded, answer))
