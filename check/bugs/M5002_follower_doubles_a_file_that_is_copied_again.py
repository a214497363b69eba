"""A cron job copies a growing log into a followed folder again and again, as `scp`, `cp` and `curl -o` do: it truncates the file, and writes the same
bytes and some more. If the follower looks while the copy is under way, it takes the part that has arrived for new rows, and they count twice.

The file is rewritten with the very same bytes, so each row should count once. The control makes the same copy between two looks.
"""
from plain import plain
from shipping import following, lines
from trial import verdict


def play(c, table, is_slow):
    with following(c, table) as f:
        path = f.folder / "app.json"
        path.write_text(lines(range(1000)))
        f.catch_up()
        assert f.counts() == (1000, 1000), f.said()
        if not is_slow:
            f.stop()
        with path.open("w") as copy:
            copy.write(lines(range(600)))
            copy.flush()
            if is_slow:
                f.catch_up()
            copy.write(lines(range(600, 1100)))
        if not is_slow:
            f.start()
        c.until(lambda: f.has_ended() or (f.counts() or (0, 0))[1] == 1100, 90)
        f.catch_up()
        return f.counts()


with plain("a/0") as c:
    control = play(c, "control", is_slow=False)
    assert control == (1100, 1100), control
    seen = play(c, "app", is_slow=True)
    verdict(seen == (1100, 1100), f"the log has 1100 lines; the table has (rows, different rows) = {seen}")
