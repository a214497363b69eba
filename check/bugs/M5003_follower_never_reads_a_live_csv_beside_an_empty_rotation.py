"""A quiet hour has left app.csv.1 with only its header. The follower then takes the live app.csv for a copy of that file, since it begins with all of its bytes.
It loads none of app.csv for as long as that gets a line at least once a minute, and says nothing. Jobs finish without those rows.

The new lines should be loaded in the next round. The script allows 100 s. In the control, app.csv.1 has one row.
"""
import itertools
import time

from plain import plain
from shipping import following
from trial import verdict


def play(c, table, quiet_hour):
    with following(c, table, suffix="csv") as f:
        f.catch_up()
        live = f.folder / "app.csv"
        live.write_text("k,note\n" + quiet_hour)
        f.catch_up()
        live.rename(f.folder / "app.csv.1")
        with live.open("w", buffering=1) as log:
            log.write("k,note\n")
            began = time.time()
            for k in itertools.count(1):
                log.write(f"{k},request {k}\n")
                f.catch_up()
                if (loaded := f.counts("k > 0")[0]) or time.time() - began > 100:
                    return k, loaded, round(time.time() - began), "warning" in f.said()


with plain("a/0") as c:
    control = play(c, "control", "0,the only request\n")
    assert control[0] == control[1], control
    written, loaded, seconds, warned = play(c, "app", "")
    verdict(loaded > 0, f"after {seconds} s the live file has {written} rows, and the table {loaded} of them; the follower warned: {warned}")
