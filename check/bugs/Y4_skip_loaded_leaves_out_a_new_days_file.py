"""No file is skipped on a guess (promise 17a), and no job finishes without a site's rows (4).

The logs were moved once, so the nightly script keeps --skip-loaded, as docs/reloading.md says. A later day has a small file with the same
bytes as the day before. It cannot be that file, which is offered in its own place by the same command. It must be loaded, or refused.
In the control the small file differs.
"""
import datetime

from plain import plain
from trial import *

today = datetime.datetime.now(datetime.UTC).date()
day = lambda ago: today - datetime.timedelta(ago)

with plain("a/1") as c:
    def night(folder, ago, rent):
        (folder := folder / f"day={day(ago)}").mkdir(parents=True)
        (folder / "trips.csv").write_text("item,cost\n" + "".join(f"trip{ago}-{i},1\n" for i in range(50)))
        (folder / "standing.csv").write_text(f"item,cost\nrent,{rent}\n")

    def play(table, rent):
        old, new = c.root / table / "old", c.root / table / "new"
        night(old, 2, 500)
        c.must("load", table, old)
        old.rename(new)
        c.must("load", table, new, "--skip-loaded")
        night(new, 1, rent)
        loaded = c.run("load", table, new, "--skip-loaded")
        return loaded, loaded[0] == 0 and c.sql(f"SELECT count(*), sum(cost) FROM {table} WHERE day = '{day(1)}'")

    control = play("control", 501)
    assert control[1][1] == ["51,551"], control
    loaded, answer = play("same", 500)
    verdict(loaded[0] == 3 or loaded[0] == 0 and answer[1] == ["51,550"], (loaded, answer))
