"""An accepted file gives every row unchanged (promise 40a).

pandas 3 makes a range of an index whose numbers are evenly spaced, and Parquet then has that named column only in its footer. Tonight's
shipments are numbered without a gap. Their numbers must be loaded, or the file refused, as one with Arrow's durations is. The control's have a gap.
"""
import pandas

from plain import plain
from trial import *

with plain("a/1") as c:
    def play(table, tonight):
        for name, ids in ("monday", [1, 2, 5]), ("tuesday", tonight):
            pandas.DataFrame({"shipment": ids, "kg": [10 * i for i in ids]}).set_index("shipment").to_parquet(path := c.root / f"{table}-{name}.parquet")
            assert list(pandas.read_parquet(path).reset_index()["shipment"]) == ids
            loaded = c.run("load", table, path)
        return loaded, loaded[0] == 0 and c.sql(f"SELECT count(DISTINCT shipment) FROM {table}")

    control = play("control", [7, 8, 11])
    assert control[1][1] == ["6"], control
    loaded, answer = play("even", [7, 8, 9])
    verdict(loaded[0] in (1, 3) and "shipment" in loaded[2] or loaded[0] == 0 and answer[1] == ["6"], (loaded, answer))
