"""A site must deliver its usual labels on every date that it has not sealed (promise 6a, docs/waiting.md).

Of yesterday, only region=eu is loaded and sealed. The control has no declaration and no seals.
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

    def play(table, sealed):
        partitions = [f"day={ago(days)}/region={region}" for days in range(7, 0, -1) for region in ("eu", "us")][:-1]
        c.must("load", table, export(partitions), site="a")
        if sealed:
            c.must("declare", table, "--sites", "a", "--seal-by", "day,region")
            c.must("seal", table, *partitions, site="a")
        return count(table, f"day >= '{ago(1)}'")

    control = play("control", False)
    assert control[0] is None, control
    seen = play("scans", True)
    verdict(seen[0] is None, seen)
