"""A job waits if all that it would read of a site's last date was there just before (docs/waiting.md).

Yesterday lacks region=us/customer=acme. Each day also has a customer of its own, except in the control.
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

    def play(table, passing):
        partitions = [
            f"day={ago(days)}/region={region}/customer={customer}"
            for days in range(1, 9)
            for region in ("eu", "us")
            for customer in ["acme", "bolt", *passing[days - 1 : days]]
        ]
        partitions.remove(f"day={ago(1)}/region=us/customer=acme")
        c.must("load", table, export(partitions))
        return count(table, f"day = '{ago(1)}' AND region = 'us' AND customer = 'acme'")

    control = play("control", [])
    assert control[0] is None, control
    seen = play("scans", ["cole", "dunn", "eko", "fay", "gil", "hart", "ito", "joy"])
    verdict(seen[0] is None, seen)
