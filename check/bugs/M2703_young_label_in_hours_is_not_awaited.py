"""A job waits if all that it would read of a site's last period was there just before (docs/waiting.md).

The last hour lacks region=us, which the 71 hours before it have. The table is five days old, as is the control's label.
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

    def play(table, since):
        partitions = [
            f"day={ago(days)}/hour={hour}/region={region}"
            for days in range(5, 0, -1)
            for hour in range(24)
            for region in ("eu", "us")
            if region == "eu" or days <= since
        ]
        c.must("load", table, export(partitions[:-1]))
        return count(table, f"day = '{ago(1)}' AND hour = 23 AND region = 'us'")

    control = play("control", 5)
    assert control[0] is None, control
    seen = play("scans", 3)
    verdict(seen[0] is None, seen)
