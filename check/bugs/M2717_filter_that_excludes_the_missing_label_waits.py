"""A missing label holds only the jobs whose filter does not exclude it (docs/waiting.md).

Yesterday lacks region=us, and the filter leaves that partition out. The control's leaves the region out on all days.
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
    partitions = [f"day={ago(days)}/region={region}" for days in range(5, 0, -1) for region in ("eu", "us")]
    c.must("load", "scans", export(partitions[:-1]))
    control = count("scans", "region = 'eu'")
    assert control[0] == 5, control
    seen = count("scans", f"day = '{ago(1)}' AND region = 'eu' OR day = '{ago(2)}' AND region = 'us'")
    verdict(seen[0] == 2, seen)
