"""A site without date folders shows the days in its loads' rows (docs/waiting.md).

Site a has folders year=/month=/day=, and b has those columns in one file a night. The control has one column, day.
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

    def play(table, columns_of):
        for days in 3, 2, 1:
            columns = columns_of(ago(days))
            c.must("load", table, export(["/".join(f"{name}={value}" for name, value in columns.items())]), site="a")
            file = c.root / f"{table}{days}.csv"
            file.write_text(f"k,{','.join(columns)}\n{next(c.serial)},{','.join(map(str, columns.values()))}\n")
            c.must("load", table, file, site="b")
        return count(table)

    control = play("control", lambda date: {"day": date})
    assert control[0] == 6, control
    seen = play("scans", lambda date: {"year": date.year, "month": date.month, "day": date.day})
    verdict(seen[0] == 6, seen)
