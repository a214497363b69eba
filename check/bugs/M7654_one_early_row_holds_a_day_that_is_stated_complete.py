"""A job on a day must start once the site has stated --through that day's end.

All is in UTC. A site has rows from nine to five, and states midnight each night. In the trial, the folder of two days before also has one row
from a wrong clock, at 03:00 of the day after that folder's. The control lacks that row, and runs.
"""
from datetime import UTC, datetime, timedelta

from plain import plain
from trial import verdict

HOUR, DAY = timedelta(hours=1), timedelta(days=1)
LAST = datetime.now(UTC).replace(hour=0, minute=0, second=0, microsecond=0, tzinfo=None) - DAY

with plain("a/1") as c:
    def play(table, stray):
        for ago, more in (2, stray), (1, []), (0, []):
            day = LAST - ago * DAY
            (folder := c.root / table / f"day={day:%F}").mkdir(parents=True)
            (folder / f"{ago}.csv").write_text("ts\n" + "".join(f"{day + hour * HOUR}\n" for hour in [*range(9, 17), *more]))
            c.must("load", table, folder, "--through", f"{day + DAY:%FT%H:%M}", site="a")
        c.must("declare", table, "--watermark", "ts")
        code, out, error = c.answer_or_wait(f"SELECT count(*) FROM {table} WHERE day = '{LAST:%F}'", lasting=3)
        return error if code else out.split()[-1]

    assert (control := play("control", [])) == "8", control
    got = play("scans", [27])
verdict(got == "8", f"the day has 8 rows and is stated complete, and its job gives: {got}")
