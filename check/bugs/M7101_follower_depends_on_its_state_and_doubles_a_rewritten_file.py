"""A follower loses its state, and then its site loses the rows. It must go on from what the site has, and heal what that has lost.

Then one line of the log is corrected where it lies. Its other lines must not count twice.
"""
import shutil

from plain import plain
from shipping import following, lines
from trial import files_under, verdict

with plain("a/0") as c, following(c, "app", under="shop=1") as f:
    log = f.folder / "shop=1" / "app.json"

    def rows(want):
        c.until(lambda: f.has_ended() or f.counts() == (want, want), 40)
        return f.counts()

    for end in 200, 300:
        log.write_text(lines(range(end)))
        f.catch_up()
    f.retire()
    shutil.rmtree(f.state)
    log.write_text(lines(range(400)))
    f.start()
    seen = {"without its state": rows(400)}

    f.stop()
    c.stop()
    splits = [path for path in files_under(c.folder("a/0") / "data" / "store") if path.read_bytes()[:4] == b"PAR1"]
    for path in splits:
        path.unlink()
    c.start("a/0")
    assert splits and c.until(lambda: "shop=1" in c.run("loads", "app", "--lost")[1], 90)
    f.start()
    seen["after the loss"] = rows(400)

    log.write_text(lines(range(400)).replace("served 350", "denied 350"))
    c.until(lambda: f.has_ended() or "jobs wait for" in f.said(), 20)
    seen["rewritten"] = "waits" if c.answer_or_wait("SELECT count(*) FROM app", lasting=3)[0] else f.counts()
    c.run("load", "app", "--replace", "--drop-unmatched", log.parent, site="a")
    seen["replaced"] = rows(400)
verdict(list(seen.values()) == [(400, 400), (400, 400), "waits", (400, 400)], seen)
