"""A job waits for an hour that its filter names (promise 6a).

The hours are text, and yesterday lacks hour=8. In the control they are padded, as in hour=08.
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

    def play(table, zero):
        names = [f"day={ago(days)}/hour={hour}" for days in range(1, 6) for hour in (f"{zero}2", f"{zero}8", "16")]
        names.remove(f"day={ago(1)}/hour={zero}8")
        c.must("load", table, export(names), "--type", "hour=VARCHAR")
        return count(table, f"day = '{ago(1)}' AND hour = '{zero}8'")

    control = play("control", "0")
    assert control[0] is None, control
    seen = play("scans", "")
    verdict(seen[0] is None, seen)
