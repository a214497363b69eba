"""A follower that catches up moves the watermark past lines that it has yet to load, so a waiting job finishes short.

Each of 3,100 logs is in the order of time, and all advance together. The follower was stopped from yesterday noon until 02:00.
It takes 1,000 files at a time, each to its end. Its first batches move the watermark past midnight, and yesterday's job runs without the other files.
The job should wait until the follower has caught up. The control has the same rows in 100 logs.
"""
import datetime
import json

from plain import plain
from shipping import Follower
from trial import eventually, verdict

DEVICES = 3100
MIDNIGHT = datetime.datetime.combine(datetime.datetime.now(datetime.UTC).date() - datetime.timedelta(days=1), datetime.time())


def yesterday(c, table, logs):
    f = Follower(c, table, every="1s")

    def log_at(*hours):
        for hour in hours:
            for device in range(DEVICES):
                with open(f.folder / f"device{device % logs}.json", "a") as log:
                    log.write(json.dumps({"k": device, "ts": str(MIDNIGHT + datetime.timedelta(hours=hour))}) + "\n")

    try:
        log_at(-14, -13)
        f.start()
        eventually(lambda: f.ask(f"SELECT count(*) FROM {table}") == [str(2 * DEVICES)], "the morning was loaded")
        c.must("declare", table, "--watermark", "ts", "--lateness", "15m")
        f.stop()
        log_at(-8, -2, 1, 2)
        assert "waiting" in c.must("submit", "--name", f"{table}_job", f"SELECT count(*) FROM {table} WHERE ts < '{MIDNIGHT}'", site="a")
        f.start()
        eventually(lambda: f" {6 * DEVICES:,} " in c.must("tables", table), "the follower caught up")
        c.must("load", table, "--through", MIDNIGHT.isoformat(), site="a")  # true by now, and it spares the script a watermark's lag
        c.must("wait", f"{table}_job", site="a")
        return int(c.must("get", f"{table}_job", "-", site="a").split()[-1])
    finally:
        f.stop()


with plain("a/0") as c:
    assert (control := yesterday(c, "few", 100)) == 4 * DEVICES, control
    count = yesterday(c, "many", DEVICES)
verdict(count == 4 * DEVICES, f"the day has {4 * DEVICES} rows, and the job counted {count}")
