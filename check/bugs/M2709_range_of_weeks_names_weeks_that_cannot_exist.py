"""A job starts once all that it names is sealed (promise 6).

The weeks are numbers such as 202653, and all are sealed. The range ends in week 202701, and the control's in 202653.
"""
import re

from plain import LACKS_INPUT, plain
from trial import verdict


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
    weeks = [f"yw={week}" for week in (202651, 202652, 202653, 202701)]
    c.must("load", "sales", export(weeks), site="a")
    c.must("declare", "sales", "--sites", "a", "--seal-by", "yw")
    c.must("seal", "sales", *weeks, site="a")
    control = count("sales", "yw BETWEEN 202651 AND 202653")
    assert control[0] == 3, control
    seen = count("sales", "yw BETWEEN 202651 AND 202701")
    verdict(seen[0] == 4, seen)
