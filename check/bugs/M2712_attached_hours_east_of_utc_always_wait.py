"""An hour is over by its site's latest loads, and by UTC+14 only for a new table (docs/waiting.md).

Two attached folders have each hour that is over, for five days, at UTC+9 and UTC+4. The control has both at UTC+9.
"""
import datetime
import re

from plain import LACKS_INPUT, plain
from sources import attachable_folder
from trial import verdict

HOUR = datetime.timedelta(hours=1)
TODAY = datetime.datetime.now(datetime.UTC).date()


def ago(days):
    return TODAY - datetime.timedelta(days)


def export(partitions):
    """A new folder with one row in each partition."""
    root = c.root / f"export{next(c.serial)}"
    for partition in partitions:
        (root / partition).mkdir(parents=True)
        (root / partition / "rows.csv").write_text(f"k\n{next(c.serial)}\n")
    return root


def count(table, where="true"):
    """The number of rows, or None if the job waits; and its warnings, or why it waits."""
    code, out, error = c.answer_or_wait(f"SELECT 'n' || count(*) AS c FROM {table} WHERE {where}", lasting=3)
    assert code == 0 or LACKS_INPUT.search(error), error
    return None if code else int(re.search(r"n(\d+)", out)[1]), error


with plain("a/1", "b/1") as c:
    shared = attachable_folder(c)

    def play(table, zones):
        now = datetime.datetime.now(datetime.UTC) + datetime.timedelta(minutes=10)  # in case an hour ends meanwhile
        start = datetime.datetime.combine(ago(5), datetime.time(), datetime.UTC)
        for site, zone in zones.items():
            hours = [start + HOUR * n for n in range((now - start) // HOUR + zone)]
            folder = export(f"day={hour:%F}/hour={hour:%H}" for hour in hours).rename(shared / f"{table}-{site}")
            c.must("attach", table, folder, site=site)
        return count(table)

    control = play("control", {"a": 9, "b": 9})
    assert control[0], control
    seen = play("scans", {"a": 9, "b": 4})
    verdict(seen[0], seen)
