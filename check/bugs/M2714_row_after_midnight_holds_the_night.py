"""A whole night runs unattended, and a filter without an upper bound asks for what has come (docs/waiting.md).

All days up to yesterday have both regions. The last export has one row of today as well, except in the control.
"""
import datetime
import re
import time

from plain import LACKS_INPUT, plain
from trial import verdict

if (left := 86400 - time.time() % 86400) < 600:  # today must not end under the test
    time.sleep(left + 1)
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

    def play(table, early):
        whole = [f"day={ago(days)}/region={region}" for days in range(1, 6) for region in ("eu", "us")]
        c.must("load", table, export(whole + early))
        return count(table, f"day >= '{ago(3)}'")

    control = play("control", [])
    assert control[0] == 6, control
    seen = play("scans", [f"day={ago(0)}/region=eu"])
    verdict(seen[0] == 7, seen)
