"""A follower applies `--max-rejects` to each round's new lines, and not to the file.

Three bad lines in a log of 10,053 are 0.03%, and a plain load takes that file with the default of 1%. The follower exits, and jobs wait.
The other way round, it takes six bad lines under `--max-rejects 2` if they come one to a round, though a plain load refuses that file.
A follower should judge a file as a plain load would, as far as it has read it. The plain loads are the controls.
"""
from handlers import outcome, write
from plain import plain
from shipping import following, lines
from trial import verdict

TRACE = 'Traceback (most recent call last):\n  File "app.py", line 1\nValueError: no depot\n'


def plain_load(c, table, text, *flags):
    (path := c.root / f"{table}.json").write_text(text)
    return c.run("load", table, path, "--on-error", "quarantine", *flags, site="a")[0]


with plain("a/0") as c:
    first, later, bad = lines(range(10000)), TRACE + lines(range(10000, 10050)), [f"bad line {n}\n" for n in range(6)]
    assert plain_load(c, "sound", first + later) == 0
    assert plain_load(c, "spoilt", lines(range(10)) + "".join(bad), "--max-rejects", "2") == 1
    with following(c, "burst", "--on-error", "quarantine") as f, open(f.folder / "app.json", "ab") as log:
        write(log, first)
        f.catch_up()
        write(log, later)
        c.until(lambda: f.has_ended() or f.counts() == (10050, 10050), 60)
        burst = outcome(f, 10050)
    with following(c, "drip", "--on-error", "quarantine", "--max-rejects", "2") as f, open(f.folder / "app.json", "ab") as log:
        write(log, lines(range(10)))
        f.catch_up()
        for n, line in enumerate(bad):
            write(log, line)
            if not c.until(lambda n=n: f.has_ended() or f.ask("SELECT count(*) FROM rejects.drip") == [str(n + 1)], 20) or f.has_ended():
                break
        drip = f.ask("SELECT count(*) FROM rejects.drip")
verdict(burst == (10050, 10050) and drip in (None, ["2"]), f"with 0.03% of bad lines a job gives {burst}; with a limit of 2 the rejected lines are {drip}")
