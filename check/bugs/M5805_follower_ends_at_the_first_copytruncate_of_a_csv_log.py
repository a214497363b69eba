"""A follower exits at the first `copytruncate` of a CSV log that has a header.

The writer does not know of the rotation, so the truncated file has no header. The follower takes its first row for one, and exits.
A follower that renames the columns, by `--columns` and `--header`, instead drops the first row after each rotation, and says nothing.
It should go on with the header that it has read from that same file, and it must never drop a row. In the controls the log is renamed, and the new one has a header.
"""
import contextlib
import os
import shutil

from handlers import outcome, write
from plain import plain
from shipping import following
from trial import verdict


def rows(keys):
    return "".join(f"{k},served {k}\n" for k in keys)


def rotate(c, table, truncates, *flags):
    with following(c, table, *flags, suffix="csv") as f, contextlib.ExitStack() as files:
        log = files.enter_context(open(live := f.folder / "app.csv", "ab"))
        write(log, "k,note\n" + rows(range(200)))
        f.catch_up()
        if truncates:
            shutil.copy(live, f.folder / "app.csv.1")
            os.truncate(live, 0)
        else:
            live.rename(f.folder / "app.csv.1")
            write(log := files.enter_context(open(live, "ab")), "k,note\n")
        write(log, rows(range(200, 300)))
        c.until(lambda: f.has_ended() or (f.counts() or (0,))[0] > 200, 80)
        return outcome(f, 300)


with plain("a/0") as c:
    named = "--columns", "k,note", "--header"
    assert (controls := (rotate(c, "renamed", False), rotate(c, "renamed_named", False, *named))) == ((300, 300), (300, 300)), controls
    usual, advised = rotate(c, "truncated", True), rotate(c, "truncated_named", True, *named)
verdict(usual == (300, 300) and advised in (None, (300, 300)), f"300 rows were written; a job gives {usual}, and with --columns and --header {advised} (None means that it waits)")
