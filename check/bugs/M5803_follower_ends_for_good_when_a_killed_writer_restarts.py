"""A follower with `--on-error quarantine` exits for good if the log's writer is killed in mid-line and starts again a few seconds later.

The half line is quarantined. When the writer appends again, the follower exits with "has grown since it was loaded as finished", and so does every restart.
No job waits, so all finish without the later lines of every file in the folder.
The follower should go on, having lost at most the line that was joined to the half, or jobs should wait.
In the control the writer is back before the follower has looked.
"""
from handlers import outcome, write
from plain import plain
from shipping import following, lines
from trial import verdict

HALF = '{"k": 200, "no'


def crash(c, table, looks_meanwhile):
    with following(c, table, "--on-error", "quarantine") as f:
        with open(f.folder / "app.json", "ab") as log:
            write(log, lines(range(200)))
            f.catch_up()
            write(log, HALF)
            if not looks_meanwhile:
                write(log, lines(range(201, 301)))
        if looks_meanwhile:
            c.until(lambda: f.ask(f"SELECT count(*) FROM rejects.{table}") == ["1"], 20)
            with open(f.folder / "app.json", "ab") as log:
                write(log, lines(range(201, 301)))
        f.catch_up()
        if f.has_ended():
            f.start()
        return outcome(f, 299), f.has_ended()


with plain("a/0") as c:
    assert (control := crash(c, "quick", False)) == ((299, 299), False), control
    counts, ended = crash(c, "slow", True)
verdict(counts in (None, (299, 299), (300, 300)), f"300 whole lines were written; a job counts {counts} rows and different rows, and the restarted follower has ended: {ended}")
