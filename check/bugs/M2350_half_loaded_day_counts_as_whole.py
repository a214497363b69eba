"""A site loads a day in two commands. A job between them should wait, or have both. The control's table needs seals.
"""
from datetime import UTC, datetime, timedelta

from plain import plain
from trial import verdict

day = datetime.now(UTC).date() - timedelta(1)

with plain("a/1") as c:
    for table in "control", "t":
        c.load("a", table, [1], f"day={day}")
    c.must("declare", "control", "--sites", "a", "--seal-by", "day")
    control, got = (c.answer_or_wait(f"SELECT sum(k) FROM {table} WHERE day = '{day}'") for table in ("control", "t"))
    assert "has not sealed" in control[2], control
    c.load("a", "t", [10], f"day={day}", "--append")
    assert c.sql("SELECT sum(k) FROM t", limit=180)[1] == ["11"]
verdict(got[0] != 0, f"the day's sum is 11, and the job gave {got}")
