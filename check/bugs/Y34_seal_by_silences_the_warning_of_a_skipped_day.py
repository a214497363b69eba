"""A job on a day that every site skipped waits for its seals (promise 6).

A table has year=/month=/day= folders. One day was neither loaded nor sealed anywhere, and the next was. A job names the missing day with make_date.
The control is not declared, and waits. The trial is declared with --seal-by, which should only make it safer.
"""
import datetime

from plain import plain
from trial import *

today = datetime.datetime.now(datetime.UTC).date()
day = lambda ago: today - datetime.timedelta(ago)
name = lambda ago: "year={0.year}/month={0.month}/day={0.day}".format(day(ago))

with plain("a/1", "b/1") as c:
    for site, ago in itertools.product("ab", (4, 3, 1)):
        (folder := c.root / site / name(ago)).mkdir(parents=True)
        (folder / "rows.csv").write_text(f"k\n{site}{ago}\n")

    def play(table):
        for site in "ab":
            c.must("load", table, c.root / site, site=site)
            c.must("seal", table, *map(name, (4, 3, 1)), site=site)
        return c.answer_or_wait(f"SELECT count(*) AS n FROM {table} WHERE make_date(year, month, day) = '{day(2)}'")

    control = play("control")
    assert control[0] == 1 and "has not loaded" in control[2], control
    c.must("declare", "sealed", "--sites", "a,b", "--seal-by", "year,month,day")
    sealed = play("sealed")
    verdict(sealed[0] == 1 and name(2) in sealed[2], sealed)
