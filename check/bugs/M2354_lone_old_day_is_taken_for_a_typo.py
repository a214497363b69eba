"""Two sites have two old days and a recent one. Site b lacks a day between them that a has, so a job without a filter should wait.

That day is over 90 days from all others, and the control's is 50 from one.
"""
from datetime import UTC, datetime, timedelta

from plain import plain
from trial import verdict

today = datetime.now(UTC).date()

with plain("a/1", "b/1") as c:

    def count_without(table, missing):
        for site, ages in ("a", (401, 400, missing, 1)), ("b", (401, 400, 1)):
            for ago in ages:
                c.load(site, table, [1000 * ago + ord(site)], f"day={today - timedelta(ago)}")
        return c.answer_or_wait(f"SELECT count(*) FROM {table}")

    control = count_without("control", 350)
    assert control[0] == 1 and "has not loaded" in control[2], control
    got = count_without("t", 200)
verdict(got[0] != 0, got)
