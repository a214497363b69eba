"""A job waits for a date that its filter names, even if no site has it yet (docs/sql.md; promises 4 and 6a).

pandas and pyarrow name a datetime's partition day=2027-01-04%2000%3A00%3A00.000000, and braid makes the column text, so a filter must
spell it that way. The site is late with yesterday. In the control the folders have no fraction, as DuckDB writes them, and the job waits.
"""
import datetime

import pandas
from plain import plain
from trial import *

today = datetime.datetime.now(datetime.UTC).date()
day = lambda ago: today - datetime.timedelta(ago)

with plain("a/1") as c:
    for ago in (4, 3, 2):
        frame = pandas.DataFrame({"kg": [ago, 10 * ago], "day": pandas.to_datetime([str(day(ago))] * 2)})
        frame.to_parquet(c.root / "by_pandas", partition_cols=["day"])
    duck(f"COPY (SELECT kg, day::TIMESTAMP AS day FROM '{c.root}/by_pandas/*/*.parquet') TO '{c.root}/by_duckdb' (FORMAT parquet, PARTITION_BY day)")

    def tonight(table):
        c.must("load", table, c.root / table)
        spelled = c.sql(f"SELECT max(day) FROM {table}")[1][0]  # as the table itself gives it
        ask = lambda ago: c.answer_or_wait("--param", f"day={spelled.replace(str(day(2)), str(day(ago)))}", f"SELECT count(*) AS n FROM {table} WHERE day = $day")
        assert ask(2)[1] == "n\n2", ask(2)
        return ask(1)

    control = tonight("by_duckdb")
    assert control[0] == 1 and "has not loaded" in control[2], control
    late = tonight("by_pandas")
    verdict(late[0] == 1 and "has not loaded" in late[2], late)
