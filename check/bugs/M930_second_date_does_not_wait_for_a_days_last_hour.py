"""A job waits for an hour that is due and that no site has, however its filter names the day (docs/waiting.md, promise 4).

Each row is billed on the day after its own. The last day's last hour is late. The control names the day itself.
"""
import datetime
from plain import plain
from trial import *

today = datetime.datetime.now(datetime.UTC).date()
day = lambda ago: today - datetime.timedelta(ago)

with plain("a/1") as c:
    for ago, hour in [(ago, hour) for ago in (4, 3, 2) for hour in range(24)][:-1]:
        (folder := c.root / "t" / f"day={day(ago)}/hour={hour:02}/billed={day(ago - 1)}").mkdir(parents=True)
        (folder / "rows.csv").write_text(f"k\n{ago * 100 + hour}\n")
    c.must("load", "t", c.root / "t")
    control = c.answer_or_wait(f"SELECT count(*) FROM t WHERE day = '{day(2)}'")
    assert control[0] and "has not loaded" in control[2], control
    billed = c.answer_or_wait(f"SELECT count(*) FROM t WHERE billed = '{day(1)}'", lasting=20)
    verdict(billed[0] and "has not loaded" in billed[2], billed)
