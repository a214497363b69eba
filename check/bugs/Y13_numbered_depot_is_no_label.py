"""A missing label holds a job whose filter passes none of the labels that the site has for that date (docs/sql.md; promises 4 and 6d).

A site has had two depots' folders every night, and one is late with yesterday. A job on that depot's yesterday must wait.
It does in the control, depot=north. The trials have depot=12, and trunk=north, whose column has the letters of "run" in it.
"""
import datetime

from plain import plain
from trial import *

today = datetime.datetime.now(datetime.UTC).date()
day = lambda ago: today - datetime.timedelta(ago)

with plain("a/1") as c:
    def play(table, column, prompt, late):
        for n, (ago, value) in enumerate(itertools.product((4, 3, 2, 1), (prompt, late))):
            if (ago, value) != (1, late):
                (folder := c.root / table / f"day={day(ago)}/{column}={value}").mkdir(parents=True)
                (folder / "rows.csv").write_text(f"k\n{n}\n")
        c.must("load", table, c.root / table)
        return c.answer_or_wait(f"SELECT count(*) AS n FROM {table} WHERE day = '{day(1)}' AND {column} = '{late}'")

    control = play("control", "depot", "south", "north")
    assert control[0] == 1 and "rules out" in control[2], control
    seen = play("numbered", "depot", 11, 12), play("trunks", "trunk", "south", "north")
    verdict(all(code == 1 and "rules out" in error for code, _, error in seen), seen)
