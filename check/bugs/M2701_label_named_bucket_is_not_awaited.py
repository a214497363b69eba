"""A job waits for a site's usual label (promise 6a).

Yesterday lacks price_bucket=high, which the five days before have. The control names the column price_band.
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

    def play(table, column):
        partitions = [f"day={ago(days)}/{column}={value}" for days in range(6, 0, -1) for value in ("low", "high")]
        c.must("load", table, export(partitions[:-1]))
        return count(table, f"day = '{ago(1)}' AND {column} = 'high'")

    control = play("control", "price_band")
    assert control[0] is None, control
    seen = play("scans", "price_bucket")
    verdict(seen[0] is None, seen)
