"""A job waits if every site has skipped a date that its filter names (docs/sql.md; promise 6d).

A table has each of the last 120 days but two. A backfill's job asks for one of them. The control's is 50 days old, and the trial's 110.
"""
import datetime

from plain import plain
from trial import *

today = datetime.datetime.now(datetime.UTC).date()
day = lambda ago: today - datetime.timedelta(ago)

with plain("a/1") as c:
    for ago in set(range(1, 121)) - {50, 110}:
        (folder := c.root / "t" / f"day={day(ago)}").mkdir(parents=True)
        (folder / "rows.csv").write_text(f"k\n{ago}\n")
    c.must("load", "t", c.root / "t", limit=150)
    ask = lambda ago: c.answer_or_wait(f"SELECT count(*) AS n FROM t WHERE day = '{day(ago)}'")
    control = ask(50)
    assert control[0] == 1 and "has not loaded" in control[2], control
    old = ask(110)
    verdict(old[0] == 1 and "has not loaded" in old[2], old)
