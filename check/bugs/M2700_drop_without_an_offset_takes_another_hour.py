"""A drop of a partition takes just that (promise 38c).

The folders name Osaka's hours with +09:00, and the drop leaves the offset out. The control gives it.
"""
import datetime

from plain import plain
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


with plain("a/1") as c:

    def play(table, offset):
        c.must("load", table, export(f"ts={ago(2)} {hour:02}:00:00+09:00" for hour in range(24)))
        dropped = c.run("drop", "--table", table, "--partition", f"ts={ago(2)} 05:00:00{offset}")
        assert dropped[0] is not None, dropped
        query = f"SELECT hour(ts) FROM {table}"
        left = c.must("sql", "--time-zone", "Asia/Tokyo", "--allow-partial", "--format", "csv", query).splitlines()[1:]
        return set(range(24)) - set(map(int, left)), dropped

    control = play("control", "+09:00")
    assert control[0] == {5}, control
    gone, dropped = play("scans", "")
    verdict(gone <= {5}, f"the hours {gone} are gone after {dropped}")
