"""A follower reads no line of a live log after `copytruncate`, if the writer did not open it for appending.

With `app > app.json`, the writer keeps its offset when the file is truncated, so the file then begins with a hole of NUL bytes.
The follower loads none of the later lines and says nothing, and jobs finish without them.
It should load them, or else hold jobs as a failed load does. The control's writer appends.
"""
import os
import shutil

from handlers import outcome, write
from plain import plain
from shipping import following, lines
from trial import verdict


def rotate(c, table, mode):
    with following(c, table, "--on-error", "quarantine") as f, open(f.folder / "app.json", mode) as log:
        write(log, lines(range(200)))
        f.catch_up()
        assert f.counts() == (200, 200)
        shutil.copy(f.folder / "app.json", f.folder / "app.json.1")
        os.truncate(f.folder / "app.json", 0)
        write(log, lines(range(200, 300)))
        return outcome(f, 300, lasting=80)


with plain("a/0") as c:
    assert (control := rotate(c, "appended", "ab")) == (300, 300), control
    counts = rotate(c, "redirected", "wb")
# The line behind the hole may be quarantined.
verdict(counts in (None, (300, 300), (299, 299)), f"300 lines were written, and a job counts {counts} rows and different rows")
