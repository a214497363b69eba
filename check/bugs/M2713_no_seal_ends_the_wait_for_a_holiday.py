"""A job starts once every site has sealed its input, and a wait names a remedy that works (promises 6 and 4a).

The table has day=/batch=, and each batch is sealed. One day had no batch, except in the control.
"""
import datetime
import re

from plain import LACKS_INPUT, plain
from trial import eventually, verdict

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

    def play(table, days):
        batches = [f"batch={n}" for n in range(len(days))]
        c.must("load", table, export(f"day={ago(day)}/{batches[n]}" for n, day in enumerate(days)), site="a")
        c.must("declare", table, "--sites", "a", "--seal-by", "batch")
        c.must("seal", table, *batches, site="a")
        if count(table)[0] is None:
            c.must("submit", "--name", f"{table}_job", f"SELECT count(*) FROM {table}")
            eventually(lambda: LACKS_INPUT.search(c.must("status", f"{table}_job")), "the job named what it lacks")
            if remedy := re.search("`braid (seal [^`]*)`", c.must("status", f"{table}_job")):
                print(remedy[0], c.run(*remedy[1].split(), site="a"))
        return count(table)

    control = play("control", [6, 5, 4, 3, 2, 1])
    assert control[0] == 6, control
    seen = play("scans", [7, 6, 5, 4, 2, 1])
    verdict(seen[0] == 6, seen)
