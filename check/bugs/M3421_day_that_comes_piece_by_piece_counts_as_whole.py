"""A site loads each day in several commands, and has loaded only the morning of the last. A job on that day must wait, until
the site shows later rows or says that the day is whole. A site that loads each day at once, or each hour once, needs nothing more.
"""
from datetime import UTC, datetime, timedelta

from plain import plain
from trial import verdict

today = datetime.now(UTC).date()
before, day = today - timedelta(2), today - timedelta(1)
wrong = []

with plain("a/1") as c:
    def expect(what, table, want, more=""):
        code, out, why = c.answer_or_wait(f"SELECT sum(k) FROM {table} WHERE day = '{day}'{more}", lasting=0)
        if (got := int(out.split()[-1]) if code == 0 else None) != want:
            wrong.append(f"{what}: {got} for {want} {why}")

    for table in "beyond", "stated", "sealed":
        for k in 100, 200, 300:
            c.load("a", table, [k], f"day={before}", "--append")
        c.load("a", table, [1], f"day={day}", "--append")
        expect(f"the morning of {table}", table, None)
    c.load("a", "beyond", [10], f"day={day}", "--append")
    c.load("a", "beyond", [20], f"day={day}", "--append")
    c.load("a", "beyond", [1000], f"day={today}", "--append")
    expect("one row of today, as from a wrong clock", "beyond", None)
    c.load("a", "beyond", [2000], f"day={today}", "--append")
    expect("rows beyond", "beyond", 31)
    c.must("seal", "sealed", f"day={day}", site="a")
    expect("a seal", "sealed", 1)
    if not wrong:
        c.load("a", "stated", [10], f"day={day}", "--append", "--through", f"{day}T12:00")
        expect("through noon", "stated", None)
        c.must("load", "stated", "--through", today, site="a")
        expect("through midnight", "stated", 11)

    c.load("a", "once", [100], f"day={before}")
    c.load("a", "once", [1], f"day={day}")
    c.load("a", "once", [10], f"day={day}", "--append")
    expect("a day at once, and a forgotten file", "once", 11)

    for hour in range(24):
        c.load("a", "hourly", [hour], f"day={day}/hour={hour:02}")
        if hour == 11:
            expect("the first day's morning", "hourly", None)
            expect("only hours that have come", "hourly", sum(range(6)), " AND hour::INT < 6")
    expect("every hour", "hourly", sum(range(24)))
verdict(not wrong, "; ".join(wrong))
