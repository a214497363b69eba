"""A second spelling of a partition is refused (promise 59), and --replace swaps a partition's rows (17b).

DuckDB exports an hour as ts=...05%3A00%3A00. Its weights were in pounds, so pandas writes it again, as ts=...05%3A00%3A00.000000, and that
is loaded with --replace. The hour must then have the new rows alone, or the load must be refused. The control's correction is by DuckDB.
"""
import datetime

import pandas
from plain import plain
from trial import *

hour = f"{datetime.datetime.now(datetime.UTC).date() - datetime.timedelta(1)} 05:00:00"
rows = lambda factor: f"SELECT i AS id, i * {factor} AS weight, TIMESTAMP '{hour}' AS ts FROM range(1, 101) t(i)"

with plain("a/1") as c:
    for folder, factor in ("first", 22), ("by_duckdb", 10):
        duck(f"COPY ({rows(factor)}) TO '{c.root / folder}' (FORMAT parquet, PARTITION_BY ts)")
    pandas.DataFrame(duck(rows(10)), columns=["id", "weight", "ts"]).to_parquet(c.root / "by_pandas", partition_cols=["ts"])

    def correct(table):
        c.must("load", table, c.root / "first")
        replaced = c.run("load", table, "--replace", c.root / table)
        if replaced[0] != 0:
            return replaced, None
        return replaced, c.sql(f"SELECT count(*), sum(weight) FROM {table} WHERE ts::TIMESTAMP = '{hour}'")[1]

    control = correct("by_duckdb")
    assert control[1] == ["100,50500"], control
    replaced, answer = correct("by_pandas")
    verdict(replaced[0] in (1, 3) or answer == ["100,50500"], (replaced, answer))
