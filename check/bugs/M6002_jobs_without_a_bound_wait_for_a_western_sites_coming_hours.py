"""A job must not wait for hours that have not begun at their site.

Two sites name their folders `day=/hour=` by local time, and each has loaded every hour that is over there, for four days. One is at UTC+1, and the other at UTC-7.
`SELECT count(*)` waits for the western site's next hours, up to the hour in UTC. The control has both sites east of UTC, at UTC+9 and UTC+1.
It is right if the job runs as it is, or with the western site's `--time-zone`.
"""
import datetime

from nightly import ago
from plain import LACKS_INPUT, plain, wait_out_midnight
from trial import verdict

HOUR = datetime.timedelta(hours=1)


def play(table, offsets):
    now, start, rows = datetime.datetime.now(datetime.UTC) + HOUR / 6, datetime.datetime.combine(ago(4), datetime.time(), datetime.UTC), 0
    for site, offset in offsets.items():
        for n in range((now - start) // HOUR + offset):
            (folder := c.root / table / site / f"day={start + HOUR * n:%F/hour=%H}").mkdir(parents=True)
            (folder / "rows.csv").write_text(f"k\n{(rows := rows + 1)}\n")
        c.must("load", table, c.root / table / site, site=site)
    for flags in [], ["--time-zone", "America/Phoenix"]:
        code, out, error = c.answer_or_wait(f"SELECT count(*) AS n FROM {table}", *flags, lasting=8)
        assert code == 0 or LACKS_INPUT.search(error), error
        if code == 0:
            return out.split()[-1] == str(rows), out
    return False, error


wait_out_midnight()
with plain("a/1", "b/1") as c:
    control = play("control", {"a": 9, "b": 1})
    assert control[0], control
    right, seen = play("orders", {"a": 1, "b": -7})
verdict(right, f"at {datetime.datetime.now(datetime.UTC) - 7 * HOUR:%F %H:%M} by site b's clock: {seen}")
