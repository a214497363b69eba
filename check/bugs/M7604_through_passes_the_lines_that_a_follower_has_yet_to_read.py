"""A followed log gets its day's last lines, and the site then states `--through` midnight, before the follower's next round.

The manual says that the follower holds the watermark back. It holds back only the one that rows show, so the day's job finishes without those lines.

The job must count them, or wait, or the statement must be refused.
"""
import json

from plain import plain
from shipping import following
from trial import eventually, verdict


def write(follower, hour):
    with (follower.folder / "app.json").open("a") as log:
        log.writelines(json.dumps({"k": hour * 100 + minute, "ts": f"2027-01-04 {hour}:{minute:02}:00"}) + "\n" for minute in range(60))


def play(c, table, looks_again):
    with following(c, table) as follower:
        write(follower, 21)
        eventually(lambda: follower.counts() == (60, 60), "the first lines were loaded")
        follower.stop()
        write(follower, 22)
        if not looks_again:
            follower.words[follower.words.index("--every") + 1] = "10m"
        follower.start()
        eventually(lambda: follower.counts() == (120, 120), "the follower had made a round")
        c.must("declare", table, "--watermark", "ts", "--lateness", "15m")
        write(follower, 23)
        if looks_again:
            eventually(lambda: follower.said().count("loaded 60 rows") == 3, "the last lines were loaded")
        c.run("load", table, "--through", "2027-01-05T00:00", site="a")
        code, out, _ = c.answer_or_wait(f"SELECT 'rows:' || count(*) || ';' AS n FROM {table} WHERE ts < '2027-01-05'")
        return None if code else int(out.split("rows:")[1].split(";")[0])


with plain("a/1") as c:
    assert (counted := play(c, "prompt", True)) == 180, counted
    counted = play(c, "resting", False)
verdict(counted in (None, 180), f"the job counted {counted} of the day's 180 lines")
