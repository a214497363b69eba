"""As text, two values are two partitions (docs/files.md), and an ordinary night loads unattended.

A table has the versions 1.1 and 1.9 of an app, and a night brings 1.10. The control brings 1.11.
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

    def play(table, version):
        c.must("load", table, export(f"day={ago(days)}/app={app}" for days in (3, 2) for app in ("1.1", "1.9")))
        loaded = c.run("load", table, export(f"day={ago(1)}/app={app}" for app in ("1.1", "1.9", version)))
        assert loaded[0] is not None, loaded
        return *count(table), loaded

    control = play("control", "1.11")
    assert control[0] == 7, control
    seen = play("events", "1.10")
    verdict(seen[0] == 7, seen)
