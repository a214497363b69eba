"""On a table that is partitioned by date or time, a job waits for a late site (promise 6a).

The folders spell a time as Polars does, and site b lacks yesterday. The control's offset is +00.
"""
import datetime
import re

from plain import LACKS_INPUT, plain
from trial import verdict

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

    def play(table, offset):
        for site, last in ("a", 1), ("b", 2):
            names = [f"ts={ago(days)}%2000%3A00%3A00.000000{offset}" for days in range(last, 6)]
            c.must("load", table, export(names), site=site)
        return count(table, f"ts = '{ago(1)} 00:00:00+00'")

    control = play("control", "+00")
    assert control[0] is None, control
    seen = play("scans", "+00%3A00")
    verdict(seen[0] is None, seen)
