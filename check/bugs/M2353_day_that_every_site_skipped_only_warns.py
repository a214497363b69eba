"""A job that names a day which nobody has loaded should wait, also once the next day is there. The control asks before that.
"""
from datetime import UTC, datetime, timedelta

from plain import plain
from trial import verdict

days = [datetime.now(UTC).date() - timedelta(ago) for ago in (5, 4, 3)]

with plain("a/1") as c:
    query = f"SELECT sum(k) FROM t WHERE day BETWEEN '{days[0]}' AND '{days[1]}'"
    c.load("a", "t", [1], f"day={days[0]}")
    control = c.answer_or_wait(query)
    assert control[0] == 1 and "has not loaded" in control[2], control
    c.load("a", "t", [100], f"day={days[2]}")
    got = c.answer_or_wait(query)
verdict(got[0] != 0, got)
