"""A writer rolls compressed files, so one of them is always open. Their follower has had a backlog, and has loaded all of it.

It says that it has caught up only after a round in which no file is still being written. No such round comes, so every job
on the table waits for as long as the writer runs. A stop of over a minute does the same as the backlog.

Once the follower has loaded its backlog, and the files that were open then, jobs must run.
"""
import gzip
import itertools

from plain import plain
from shipping import following, lines
from trial import eventually, verdict


def play(c, table, backlog):
    def has(k):
        return c.run("sql", "--allow-partial", "--format", "csv", f"SELECT count(*) FROM {table} WHERE k = {k}")[1].endswith("\n1")

    def rolling(folder):
        """Each step begins a file, and then closes the one before, whose number it gives."""
        last = None
        for n in itertools.count():
            file = gzip.open(folder / f"roll{n}.json.gz", "wt")  # noqa: SIM115
            file.write(lines([n]))
            file.flush()
            if last:
                last.close()
                yield n - 1
            last = file

    with following(c, table) as follower:
        follower.catch_up()
        follower.stop()
        for k in range(1000, 1000 + backlog):
            (follower.folder / f"old{k}.json").write_text(lines([k]))
        writer = rolling(follower.folder)
        next(writer)
        follower.start()
        eventually(lambda: has(999 + backlog), "the backlog was loaded")
        for n in itertools.islice(writer, 4):
            eventually(lambda n=n: has(n), "a file that was closed was loaded")
        code, _, reason = c.answer_or_wait(f"SELECT count(*) FROM {table}")
        return reason if code else ""


with plain("a/1") as c:
    assert not (reason := play(c, "small", 10)), reason
    reason = play(c, "large", 1100)
verdict(not reason, reason[:300] or "the job ran")
