"""A seal covers one region (promise 6a, docs/waiting.md), also if the table's folders are hours and its seals are days.

Yesterday has no rows yet, and only region=eu is sealed. The control has no hours.
"""
import datetime

from plain import LACKS_INPUT, plain
from trial import verdict

TODAY = datetime.datetime.now(datetime.UTC).date()
YESTERDAY = TODAY - datetime.timedelta(1)

with plain("a/1") as c:
    def play(table, hours):
        seals = [f"day={YESTERDAY}/region=eu"]
        for ago in range(7, 1, -1):
            for region in "region=eu", "region=us":
                day = f"day={TODAY - datetime.timedelta(ago)}"
                seals.append(f"{day}/{region}")
                for hour in hours:
                    (folder := c.root / table / day / hour / region).mkdir(parents=True)
                    (folder / "rows.csv").write_text(f"k\n{next(c.serial)}\n")
        c.must("load", table, c.root / table)
        c.must("declare", table, "--sites", "a", "--seal-by", "day,region")
        c.must("seal", table, *seals)
        code, out, error = c.answer_or_wait(f"SELECT count(*) FROM {table} WHERE day >= '{YESTERDAY}'", lasting=3)
        assert code == 0 or LACKS_INPUT.search(error), error
        return code, out, error

    assert play("control", [""])[0] == 1
    seen = play("scans", ["hour=01", "hour=02"])
verdict(seen[0] == 1, seen)
