"""Files without rows do not count as loading a date, since a failed export leaves such files (docs/sql.md; promises 4, 6a and 6d).

A site has had region=eu and region=us every night. Yesterday's export of us failed, and left only a header. A job on it must wait.
In the control the export left no file.
"""
import datetime

from plain import plain
from trial import *

today = datetime.datetime.now(datetime.UTC).date()
day = lambda ago: today - datetime.timedelta(ago)

with plain("a/1") as c:
    def play(table, leaves_header):
        for n, (ago, region) in enumerate(itertools.product((4, 3, 2, 1), ("eu", "us"))):
            failed = (ago, region) == (1, "us")
            (folder := c.root / table / f"day={day(ago)}/region={region}").mkdir(parents=True)
            if not failed or leaves_header:
                (folder / "rows.csv").write_text("k\n" + ("" if failed else f"{n}\n"))
        c.must("load", table, c.root / table)
        return c.answer_or_wait(f"SELECT count(*) AS n FROM {table} WHERE day = '{day(1)}' AND region = 'us'")

    control = play("control", False)
    assert control[0] == 1 and "rules out" in control[2], control
    late = play("header_only", True)
    verdict(late[0] == 1 and "rules out" in late[2], late)
