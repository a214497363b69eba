"""A site drops one stray load of an old day, and later states --through. Jobs on that day ran before the statement, and should run after it."""
import datetime
import re

from plain import plain
from trial import verdict


def day(ago):
    return datetime.date.today() - datetime.timedelta(ago)


def answers(c, table, drop):
    for ago in 4, 3, 2, 1:
        for n, site in enumerate("ab"):
            for part in range(3):
                c.load(site, table, [1000 * ago + 100 * n + part], f"day={day(ago)}", "--append")
    if drop:
        path = c.root / "stray" / f"day={day(3)}" / "stray.csv"
        path.parent.mkdir(parents=True)
        path.write_text("k\n9999\n")
        known = loads(c, table)
        c.must("load", table, path.parent, "--append", site="b")
        [stray] = loads(c, table) - known
        c.must("drop", "--table", table, "--load", stray, site="b")
    query = f"SELECT count(*), max(k) FROM {table} WHERE day = '{day(3)}'"
    before = c.sql(query, limit=30)
    for site in "ab":
        c.must("load", table, "--through", f"{day(0)}T00:00", site=site)
    return before[:2], c.sql(query, limit=30)


def loads(c, table):
    return set(re.findall(r"load-[0-9a-f]+-\w+", c.must("loads", table, site="b")))


with plain("a/1", "b/1") as c:
    right = (0, ["6,3102"])
    control = answers(c, "control", drop=False)
    assert control[0] == control[1][:2] == right, control
    before, after = answers(c, "dropped", drop=True)
    assert before == right or before[0] != 0, before
    verdict(after[:2] == right, f"before the statement the job gave {before}, and afterwards {after}")
