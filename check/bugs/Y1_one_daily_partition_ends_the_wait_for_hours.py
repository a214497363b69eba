"""A job on a day waits for an hour that is over and was loaded on the day before (docs/sql.md; promises 4 and 6a).

Site b loads a folder every three hours, and is late with yesterday's last two. In the control it is the table's only site, and the job waits.
In the trial, site a loads the same table by whole days. The job must still wait for b.
"""
import datetime

from plain import plain
from trial import *

today = datetime.datetime.now(datetime.UTC).date()
day = lambda ago: today - datetime.timedelta(ago)

with plain("a/1", "b/1") as c:
    def write(folder, value):
        (c.root / folder).mkdir(parents=True)
        (c.root / folder / "rows.csv").write_text(f"k\n{value}\n")

    for ago in (3, 2, 1):
        write(f"a/day={day(ago)}", ago)
        for hour in range(0, 24 if ago > 1 else 18, 3):
            write(f"b/day={day(ago)}/hour={hour:02}", 100 * ago + hour)
    count = lambda table: c.answer_or_wait(f"SELECT count(*) AS n FROM {table} WHERE day = '{day(1)}'")

    c.must("load", "control", c.root / "b", site="b")
    control = count("control")
    assert control[0] == 1 and "site b has not loaded" in control[2], control

    c.must("load", "mixed", c.root / "a", site="a")
    loaded = c.run("load", "mixed", c.root / "b", site="b")
    if loaded[0] != 0:
        verdict(True, loaded)
    mixed = count("mixed")
    verdict(mixed[0] == 1 and "site b has not loaded" in mixed[2], mixed)
