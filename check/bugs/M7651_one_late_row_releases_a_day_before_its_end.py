"""A job on a day must wait until the site's watermark has reached that day's end.

All is in UTC. A site has rows from nine to five, and has stated --through 18:00 of the day. In the trial, an earlier morning's folder also has one
row from 16:00 of the day before. The control lacks that row, and waits.
"""
from datetime import UTC, datetime, timedelta

from plain import plain
from trial import verdict

HOUR, DAY = timedelta(hours=1), timedelta(days=1)
LAST = datetime.now(UTC).replace(hour=0, minute=0, second=0, microsecond=0, tzinfo=None) - DAY

with plain("a/1") as c:
    def load(table, day, hours, through):
        (folder := c.root / str(serial := next(c.serial)) / f"day={day:%F}").mkdir(parents=True)
        (folder / f"{serial}.csv").write_text("ts\n" + "".join(f"{day + hour * HOUR}\n" for hour in hours))
        c.must("load", table, folder.parent, "--through", f"{day + through * HOUR:%FT%H:%M}", site="a")

    def play(table, late):
        for ago, more in (2, []), (1, late), (0, []):
            load(table, LAST - ago * DAY, [*more, *range(9, 17)], 18 if ago == 0 else 9)
        c.must("declare", table, "--watermark", "ts")
        query = f"SELECT count(*) FROM {table} WHERE day = '{LAST:%F}'"
        code, out, error = c.answer_or_wait(query, lasting=3)
        assert code == 0 or "has delivered table" in error, error
        load(table, LAST, [19, 20], 24)
        assert c.sql(query)[1] == ["10"]
        return None if code else out.split()[-1]

    assert (control := play("control", [])) is None, control
    early = play("scans", [-8])
verdict(early is None, f"with the watermark at 18:00, the job on that day finished with {early} of its 10 rows")
