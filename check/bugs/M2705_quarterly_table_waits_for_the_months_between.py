"""A job without a filter needs gaps only in a table that seldom has any (docs/waiting.md).

The table has the last month of each of eight quarters. The control has every month.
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


with plain("a/1") as c:

    def play(table, step):
        last = ago(0).year * 12 + ago(0).month - 2
        months = range(last, last - 24, -step)
        c.must("load", table, export(f"month={month // 12}-{month % 12 + 1:02}" for month in months))
        return count(table)

    control = play("control", 1)
    assert control[0] == 24, control
    seen = play("closings", 3)
    verdict(seen[0] == 8, seen)
