"""A day that is corrected where it lies, and loaded with `--replace` as docs/reloading.md says, must count once.

A follower loads a folder of Parquet files. Yesterday's file is written again and replaced between two of its rounds, which are 30 s apart by default.
The follower is paused to stand for that gap. It then adds the corrected file once more. In the control it looks before the replacement.
A refusal of the replacement, a follower that stops with an error, and a job that waits are right too.
"""
import signal

from nightly import Follower, ago, parquet
from plain import plain, wait_out_midnight
from trial import verdict


def play(table, looks_first):
    with Follower(c, table) as follower:
        day = follower.folder / f"day={ago(1)}"
        parquet(day / "part-0.parquet", "SELECT range AS k, 1 AS cents FROM range(100)")
        follower.catch_up()
        if not looks_first:
            follower.process.send_signal(signal.SIGSTOP)
        parquet(day / "part-0.parquet", "SELECT range AS k, 2 AS cents FROM range(100)")
        if looks_first:
            follower.catch_up()
        replaced = c.run("load", table, "--replace", day, site="a")
        assert replaced[0] in (0, 3), replaced
        follower.process.send_signal(signal.SIGCONT)
        follower.catch_up()
        code, out, error = c.answer_or_wait(f"SELECT count(*) || ' rows, ' || sum(cents) || ' cents' AS seen FROM {table} WHERE day = '{ago(1)}'", lasting=3)
        return replaced[0] == 3 or code != 0 or "100 rows, 200 cents" in out, (out.splitlines()[-1:], error, follower.said())


wait_out_midnight()
with plain("a/1") as c:
    control = play("control", looks_first=True)
    assert control[0], control
    right, seen = play("orders", looks_first=False)
verdict(right, f"the corrected day has 100 rows and 200 cents, and the job gave {seen}")
