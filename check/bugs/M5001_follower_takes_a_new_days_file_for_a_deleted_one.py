"""A follower loads day=.../stock.csv, a daily export. A cleanup deletes yesterday's folder. Today's export has the same 300 rows and 20 more.
The follower takes today's file for yesterday's, which has grown, and loads only the 20. It says nothing, and a job on today's partition counts 20 rows.

Today should have 320 rows. The control is the same, but yesterday's folder is still there.
"""
import datetime

from plain import plain, wait_out_midnight
from shipping import following
from trial import verdict

wait_out_midnight()
yesterday, today = (f"day={datetime.date.today() - datetime.timedelta(days=n)}" for n in (2, 1))


def export(folder, rows):
    folder.mkdir(exist_ok=True)
    (folder / ".draft").write_text("k,note\n" + "".join(f"{k},article {k} is in stock\n" for k in range(rows)))
    (folder / ".draft").rename(folder / "stock.csv")


def play(c, table, cleans_up):
    with following(c, table, under=yesterday, suffix="csv") as f:
        f.catch_up()
        export(f.folder / yesterday, 300)
        f.catch_up()
        assert f.counts() == (300, 300), f.said()
        if cleans_up:
            (f.folder / yesterday / "stock.csv").unlink()
            f.catch_up()
        export(f.folder / today, 320)
        c.until(lambda: f.has_ended() or today in c.must("loads", table), 90)  # a new file that begins like another waits for a minute
        if not f.has_ended() and c.run("seal", table, today, site="a")[0] == 0:  # the seal is refused after a failed load
            code, rows, _ = c.sql(f"SELECT count(*) FROM {table} WHERE day = '{today[4:]}'", limit=20)
            if code == 0:
                return int(rows[0])
        return "refused: " + f.said()[-300:]


with plain("a/0") as c:
    control = play(c, "control", cleans_up=False)
    assert control == 320, control
    seen = play(c, "stock", cleans_up=True)
    verdict(seen == 320 or isinstance(seen, str), f"today's file has 320 rows; today's partition has {seen}")
