"""A follower cuts a sound JSON log at a line break inside an object, if it looks while the writer's buffer has ended there.

It then refuses its own copy, and exits. With `--on-error quarantine` it may instead reject that event, and load a nested object of it as a row.
The file is whole a moment later, and a plain load takes it. The follower should cut after the last whole object.
In the control the same writer has one object to a line.
"""
import json

from handlers import outcome, write
from plain import plain
from shipping import following
from trial import verdict

RIGHT = ["300,44850"]


def follow(c, table, text, flushed, *flags):
    with following(c, table, *flags) as f, open(f.folder / "app.json", "ab") as log:
        f.catch_up()
        write(log, text[:flushed])
        c.until(lambda: f.has_ended() or (f.counts() or (0,))[0] > 0, 20)
        write(log, text[flushed:])
        log.close()
        return outcome(f, 300, lasting=20) and f.ask(f"SELECT count(*), sum(k) FROM {table} WHERE k >= 0")


def events(indent):
    return "".join(json.dumps({"k": k, "note": "served", "parent": {"k": 9000 + k}}, indent=indent) + "\n" for k in range(300))


with plain("a/0") as c:
    assert (control := follow(c, "compact", events(None), 8192)) == RIGHT, control
    indented, wrapped = events(2), events(None).replace('"parent": ', '"parent":\n  ').replace("}}", "}\n}")
    assert not indented[:indented.rindex("\n", 0, 8192)].endswith("\n}")
    seen = follow(c, "indented", indented, 8192), follow(c, "wrapped", wrapped, wrapped.index("9150"), "--on-error", "quarantine")
verdict(seen == (RIGHT, RIGHT), f"the count and the sum are {RIGHT}; jobs give {seen[0]} for indented objects (None is a wait), and {seen[1]} for wrapped ones with quarantine")
