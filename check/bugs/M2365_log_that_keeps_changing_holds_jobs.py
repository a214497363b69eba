"""An attached log gains a row between each listing and its reading. A job should still finish, with some version of it. The control's log rests."""
import json

from plain import plain
from sources import Store, configure
from trial import eventually, verdict

store = Store({"t/first.csv": b"k\n0\n"})
reads = []


def grow_before_reading(request):
    if request.command == "GET" and request.key == "t/log.csv":
        reads.append(request.path)
        store.objects[request.key] += b"%d\n" % len(reads)


with plain("a/1") as c:
    configure(c, {"a/1": store.settings})
    c.must("attach", "t", "s3://logs/t")
    store.refuse, store.objects["t/log.csv"] = grow_before_reading, b"k\n100\n"
    c.must("submit", "--name", "total", "SELECT sum(k) FROM t")

    def has_finished():
        return json.loads(c.must("status", "--json", "total"))["job"]["state"] == "finished"

    eventually(lambda: has_finished() or len(reads) >= 5, "the job finished, or the log was asked for five times")
    finished = has_finished()
    store.refuse = lambda _: None
    eventually(has_finished, "the job finished once the log rested")
verdict(finished, f"the log was asked for {len(reads)} times")
