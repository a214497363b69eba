"""A filter with an upper bound needs each matching date, even if no site has it yet (promise 6a).

No site has yesterday, and b has nothing later. Site a has begun today, except in the control.
The table lacks three earlier days, as after holidays.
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

    def play(table, early):
        history = [f"day={ago(days)}" for days in range(2, 25) if days not in (6, 11, 16)]
        c.must("load", table, export(history + early), site="a")
        c.must("load", table, export(history), site="b")
        return count(table, f"day <= '{ago(1)}'")

    control = play("control", [])
    assert control[0] is None and f"site b has not loaded day={ago(1)} of" in control[1], control
    seen = play("scans", [f"day={ago(0)}"])
    verdict(seen[0] is None, seen)
