"""A follower loses the lines since its last look whenever a log is rotated to a place that it does not follow, and says nothing.

That is so for logrotate's `olddir`, and for a folder of links to live logs, as Kubernetes keeps in /var/log/containers. The rotated file is still on disk.
The follower should load those lines, or else hold jobs, or refuse a link whose target it cannot follow. In the control the file is renamed within the folder.
"""
import os
import signal

from handlers import outcome, write
from plain import plain
from shipping import following, lines
from trial import verdict


def rotate(c, table, is_link, stays):
    (outside := c.root / f"outside_{table}").mkdir()
    with following(c, table) as f:
        f.catch_up()
        live = (outside if is_link else f.folder) / "app.json"
        with open(live, "ab") as log:
            write(log, lines(range(200)))
            if is_link:
                (f.folder / "app.json").symlink_to(live)
            f.catch_up()
            if f.has_ended():
                return None
            assert f.counts() == (200, 200)
            os.kill(f.process.pid, signal.SIGSTOP)  # stands for the 30 s between two looks
            write(log, lines(range(200, 250)))
            live.rename((f.folder if stays else outside) / "app.json.1")
        live.write_text(lines(range(250, 300)))
        os.kill(f.process.pid, signal.SIGCONT)
        return outcome(f, 300, lasting=10)


with plain("a/0") as c:
    assert (control := rotate(c, "beside", is_link=False, stays=True)) == (300, 300), control
    seen = {"olddir": rotate(c, "olddir", is_link=False, stays=False), "link": rotate(c, "link", is_link=True, stays=False)}
verdict(all(counts in (None, (300, 300)) for counts in seen.values()), f"300 lines were written, and jobs give {seen}")
