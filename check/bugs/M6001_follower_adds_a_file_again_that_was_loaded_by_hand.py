"""Repeating a load adds no rows (docs/guarantees.md), and a follower counts each row once through restarts (docs/loading.md).

A follower is down while the last hour's Parquet file arrives. Someone loads the folder by hand, so that the night can run, and starts the follower again.
It adds that file a second time. In the control nobody loads by hand. A refusal of either load, and a job that waits, are right too.
"""
from nightly import Follower, ago, parquet
from plain import plain, wait_out_midnight
from trial import verdict


def play(table, by_hand):
    with Follower(c, table) as follower:
        day = follower.folder / f"day={ago(1)}"
        parquet(day / "22.parquet", "SELECT range AS k FROM range(100)")
        follower.catch_up()
        follower.stop()
        parquet(day / "23.parquet", "SELECT range AS k FROM range(100, 200)")
        if by_hand:
            loaded = c.run("load", table, day, "--skip-loaded", site="a")  # without the flag, braid refuses and asks for it
            assert loaded[0] in (0, 3), loaded
        follower.start()
        follower.catch_up()
        code, out, error = c.answer_or_wait(f"SELECT count(*) || ' rows' AS seen FROM {table} WHERE day = '{ago(1)}'", lasting=3)
        return code != 0 or out.endswith("200 rows"), (out.splitlines()[-1:], error, follower.said())


wait_out_midnight()
with plain("a/1") as c:
    control = play("control", by_hand=False)
    assert control[0] and control[1][0] == ["200 rows"], control
    right, seen = play("orders", by_hand=True)
verdict(right, f"the day's files have 200 rows, and the job gave {seen}")
