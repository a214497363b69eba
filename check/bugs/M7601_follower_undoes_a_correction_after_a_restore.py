"""A follower has loaded two days. The newer is corrected with --replace from another folder, or is dropped. Then comes a backup, and its restore.

The backup has all that was ever confirmed. But the follower takes the rows that went for forgotten, and sends them again:
the corrected day has each row twice, and the dropped day is back.

A restore must find the table as it was at the backup.
"""
import contextlib

from operating import restore
from plain import plain
from shipping import following, lines
from trial import eventually, verdict

DAY = "day=2027-01-04"


def load_two_days(follower):
    follower.catch_up()
    (follower.folder / DAY).mkdir()
    (draft := follower.c.root / "draft").write_text(lines(range(200)))
    draft.rename(follower.folder / DAY / "app.json")
    eventually(lambda: follower.counts() == (200, 200), "the second day was loaded")
    eventually(lambda: not list(follower.state.glob("batch-*")), "the follower was idle")


with plain("a/1") as c, contextlib.ExitStack() as stack:
    followers = {table: stack.enter_context(following(c, table, under="day=2027-01-03")) for table in ("untouched", "corrected", "dropped")}
    for follower in followers.values():
        load_two_days(follower)
    (corrected := c.root / "corrected" / DAY).mkdir(parents=True)
    (corrected / "app.json").write_text(lines(range(200), "corrected"))
    c.must("load", "corrected", "--replace", corrected, site="a")
    c.must("drop", "--table", "dropped", "--partition", DAY)
    before = {table: follower.counts() for table, follower in followers.items()}
    assert before == {"untouched": (200, 200), "corrected": (200, 200), "dropped": (0, 0)}, before
    c.must("backup", c.root / "nightly.backup")
    restore(c, "a/1", c.root / "nightly.backup")
    for follower in followers.values():
        follower.catch_up()
    after = {table: follower.counts() for table, follower in followers.items()}
assert after["untouched"] == before["untouched"], after
verdict(after == before, f"rows and different rows at the backup: {before}; after its restore: {after}")
