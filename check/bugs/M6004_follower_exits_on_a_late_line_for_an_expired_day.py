"""Loads skip files that would expire at once (docs/reloading.md), so a follower must pass over such a line and go on.

A table keeps three days. One line arrives in the folder of a day that has expired, in a round that has nothing else. The follower exits, and does so again
when it is restarted, so it loads none of today's rows any more. In the control the line is for a day that is still kept.
"""
from nightly import Follower, ago, parquet
from plain import plain, wait_out_midnight
from trial import verdict


def play(table, age):
    with Follower(c, table) as follower:
        for days in 2, 1:
            parquet(follower.folder / f"day={ago(days)}/rows.parquet", f"SELECT range + {days * 100} AS k FROM range(10)")
        follower.catch_up()
        c.must("retain", table, "--days", "3")
        follower.stop()  # so that its next round has only this line
        (day := follower.folder / f"day={ago(age)}").mkdir(exist_ok=True)
        (day / "app.json").write_text('{"k": 1}\n')
        follower.start()
        c.until(follower.has_ended, 15)  # a follower that passes over the line may say nothing
        follower.catch_up()
        if follower.has_ended():  # as a service manager would
            follower.start()
            follower.catch_up()
        return not follower.has_ended(), follower.said()


wait_out_midnight()
with plain("a/1", "b/1") as c:
    control = play("control", 2)
    assert control[0], control
    right, seen = play("app", 8)
verdict(right, seen)
