"""Another user's process delivers hours in order: 11:00 as a compressed file, and the next three as plain ones. All are whole and closed.

The follower cannot tell that another user's file is closed, so it leaves the compressed one for a minute. It loads the
later hours at once, and lets the watermark pass it. The job that waited for noon finishes without 11:00.

That job must count every row before noon.
"""
import gzip
import json
import os

from plain import plain
from shipping import Follower
from trial import eventually, verdict

NOBODY = 65534


def play(c, table, suffix):
    follower = Follower(c, table)
    follower.words[:0] = ["setpriv", "--bounding-set=-lease"]  # like any user but root, it gets no lease on others' files

    def deliver(hour, suffix):
        text = "".join(json.dumps({"k": hour * 100 + minute, "ts": f"2027-01-04 {hour}:{minute:02}:00"}) + "\n" for minute in range(60)).encode()
        (draft := c.root / "draft").write_bytes(gzip.compress(text) if suffix.endswith("gz") else text)
        os.chown(draft, NOBODY, NOBODY)
        draft.rename(follower.folder / f"hour{hour}.{suffix}")

    def has(hour):
        query = f"SELECT count(*) FROM {table} WHERE k = {hour * 100} AND ts < '2027-01-05'"
        return c.run("sql", "--allow-partial", "--format", "csv", query)[1].endswith("\n1")

    deliver(10, "json")
    follower.start()
    try:
        eventually(lambda: follower.counts() == (60, 60), "the first hour was loaded")
        c.must("declare", table, "--watermark", "ts", "--lateness", "15m")
        job = json.loads(c.must("submit", "--json", "--name", f"{table}_morning", f"SELECT count(*) AS n FROM {table} WHERE ts < '2027-01-04 12:00'").splitlines()[0])["id"]
        eventually(lambda: "has delivered" in c.must("status", job), "the job waited for the watermark")
        deliver(11, suffix)
        for hour in 12, 13, 14:
            deliver(hour, "json")
            eventually(lambda hour=hour: has(hour), "the hour was loaded")
        c.must("wait", job, limit=180)
        return int(c.sql(f"SELECT n FROM {table}_morning")[1][0])
    finally:
        follower.stop()


with plain("a/1") as c:
    assert (counted := play(c, "plain", "json")) == 120, counted
    counted = play(c, "packed", "json.gz")
verdict(counted == 120, f"the job counted {counted} of the 120 rows before noon")
