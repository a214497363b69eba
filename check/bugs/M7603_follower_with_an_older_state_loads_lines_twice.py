"""A follower's state folder is put back from a backup, while the followed folder is as it was.

Without any state the follower asks the site how far it has each file. With an older one it does not, and loads all that came since once more.

Each row must count once, or jobs must wait.
"""
import shutil

from operating import copy_folder
from plain import plain
from shipping import following, lines
from trial import verdict


def play(c, table, puts_back):
    with following(c, table) as follower:
        (log := follower.folder / "app.json").write_text(lines(range(200)))
        follower.catch_up()
        follower.stop()
        copy_folder(follower.state, backup := c.root / f"{table}.backup")
        follower.start()
        follower.catch_up()
        with log.open("a") as file:
            file.write(lines(range(200, 240)))
        follower.catch_up()
        follower.stop()
        if puts_back:
            copy_folder(backup, follower.state)
        else:
            shutil.rmtree(follower.state)
            c.must("forgo", table, site="a")
        follower.start()
        follower.catch_up()
        return follower.counts()


with plain("a/1") as c:
    assert (seen := play(c, "deleted", False)) == (240, 240), seen
    seen = play(c, "older", True)
verdict(seen in (None, (240, 240)), f"rows and different rows, of 240: {seen}")
