"""A follower has read 40 lines (under 4 KB) of app.json, in two rounds. The log is then rotated as log4j2, logback and lumberjack do it: renamed to
app-2027-01-04.1.json and compressed at once. The follower takes the compressed file for a new one, and the 40 rows count twice.
(If its first round had 20 lines, the site refuses the file. The follower then exits, and every job on the table waits.)

Each row should count once. The control rotates the same log to app.json.1.gz, as logrotate does.
"""
import gzip

from plain import plain
from shipping import following, lines
from trial import verdict


def play(c, table, rotated):
    with following(c, table) as f:
        live = f.folder / "app.json"

        def write(keys):
            with live.open("a") as log:
                log.write(lines(keys))

        for keys in range(2), range(2, 40):
            write(keys)
            f.catch_up()
        assert f.counts() == (40, 40), f.said()
        f.stop()  # The whole rotation then falls between two looks, as it nearly always does with the default of 30 s.
        write(range(40, 45))
        renamed = live.rename(f.folder / rotated)
        write(range(45, 50))
        (f.folder / f"{rotated}.gz").write_bytes(gzip.compress(renamed.read_bytes()))
        renamed.unlink()
        f.start()
        c.until(lambda: f.has_ended() or (f.counts() or (0, 0))[1] == 50, 90)
        f.catch_up()
        return "the follower has exited: " + f.said()[-900:] if f.has_ended() else f.counts()


with plain("a/0") as c:
    control = play(c, "control", "app.json.1")
    assert control == (50, 50), control
    seen = play(c, "app", "app-2027-01-04.1.json")
    assert seen, "the table gave no answer"
    verdict(seen == (50, 50), f"50 lines were written; the table has (rows, different rows) = {seen}")
