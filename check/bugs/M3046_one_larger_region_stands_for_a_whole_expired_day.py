"""A job that may reach expired rows fails or warns (promise 17e), though another region of that day has come back with more rows.

In the control that region comes back as it was.
"""
import datetime

from plain import plain
from trial import eventually, verdict

TODAY = datetime.datetime.now(datetime.UTC).date()


def day(ago: int) -> str:
    return str(TODAY - datetime.timedelta(ago))


with plain("a/0") as c:
    def answer(table: str, rows: list[int]) -> tuple[int | None, str, str]:
        for ago in 9, 2, 1:
            c.load("a", table, [ago], f"day={day(ago)}/region=eu")
            c.load("a", table, [100 + ago], f"day={day(ago)}/region=us")
        query = f"SELECT count(*) FROM {table} WHERE day = '{day(9)}' AND region = 'us'"
        c.must("retain", table, "--days", 5, "--drop-now")
        eventually(lambda: c.sql(query, limit=180)[0] == 1, "the day expired")
        c.must("retain", table, "--forever")
        c.load("a", table, rows, f"day={day(9)}/region=eu")
        return c.answer_or_wait(query, lasting=1)

    control, seen = answer("control", [9]), answer("scans", [9, 10])
    assert control[0] == 1 or "expired" in control[2], control
verdict(seen[0] == 1 or "expired" in seen[2], seen)
