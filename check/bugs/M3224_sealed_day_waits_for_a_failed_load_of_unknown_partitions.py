"""A failed load holds no job on a partition that its site has sealed, and `seal --despite-failure` ends the wait (docs/waiting.md).

A night's load finds its folder missing, as when a share is not mounted. The operator seals that night despite the failure.
In the control the load named the night's own folder.
"""
import datetime

from plain import plain
from trial import verdict

TODAY = datetime.datetime.now(datetime.UTC).date()


def day(ago: int) -> str:
    return str(TODAY - datetime.timedelta(ago))


with plain("a/0") as c:
    def answer(table: str, given: str) -> tuple[int | None, str, str]:
        c.must("declare", table, "--sites", "a", "--seal-by", "day")
        for ago in 3, 2:
            c.load("a", table, [ago], f"day={day(ago)}")
            c.must("seal", table, f"day={day(ago)}")
        assert c.run("load", table, c.root / given)[0] == 1
        assert c.run("seal", table, f"day={day(1)}")[0] == 3
        c.must("seal", table, f"day={day(1)}", "--despite-failure")
        return c.answer_or_wait(f"SELECT count(*) FROM {table} WHERE day BETWEEN '{day(3)}' AND '{day(1)}'", lasting=3)

    control, seen = answer("control", f"share/day={day(1)}"), answer("scans", "share")
    assert control[0] == 0, control
verdict(seen[0] == 0, f"the job on three sealed days gave {seen}")
