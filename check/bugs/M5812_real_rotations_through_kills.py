"""logrotate and Python's logging handlers rotate live logs in each of their modes, while the follower is killed again and again.

Each line that is in a file must count once, and no job may wait. `copytruncate` itself loses the lines that come between its copy
and its truncation, so the writers pause while logrotate runs. A log that leaves the folders is rotated only while the follower runs.
"""
import gzip
import itertools
import json
import logging
import logging.handlers
import os
import random
import shutil
import signal
import subprocess
import time

from plain import plain
from shipping import following
from trial import eventually, verdict

LOGROTATE = {
    "create": "create",
    "compress": "create\ncompress",
    "delayed": "create\ncompress\ndelaycompress",
    "dated": "create\ndateext\ndateformat -%s\ncompress",
    "extension": "create\nextension .json",
    "truncated": "copytruncate",
    "packed": "copytruncate\ncompress",
    "holed": "copytruncate\ncompress",
    "olddir": "create\nolddir {outside}",
    "deleted": "create\nrotate 0",
}
LEAVING = "olddir", "deleted"


def compress(source, target):
    with open(source, "rb") as text, gzip.open(target, "wb") as packed:
        shutil.copyfileobj(text, packed)
    os.remove(source)


def writers(folder):
    def log(name):
        (folder / name).mkdir()
        return folder / name / "app.json"

    handlers = {name: logging.handlers.WatchedFileHandler(log(name)) for name in LOGROTATE if name != "holed"}
    handlers["holed"] = logging.FileHandler(log("holed"), mode="w")
    handlers["sized"] = logging.handlers.RotatingFileHandler(log("sized"), maxBytes=6000, backupCount=1000)
    handlers["timed"] = logging.handlers.TimedRotatingFileHandler(log("timed"), when="S", interval=3)
    handlers["zipped"] = logging.handlers.RotatingFileHandler(log("zipped"), maxBytes=3000, backupCount=1000)
    handlers["zipped"].namer, handlers["zipped"].rotator = lambda name: name + ".gz", compress
    return handlers


with plain("a/0") as c, following(c, "app") as f:
    (outside := c.root / "old").mkdir()
    draw, keys, handlers = random.Random(1), itertools.count(), writers(f.folder)

    def write():
        for name, handler in handlers.items():
            for _ in range(draw.choice([1, 3, 40])):
                handler.handle(logging.makeLogRecord({"msg": json.dumps({"k": next(keys), "note": name})}))

    def rotate(name):
        rules = "rotate 1000\n" + LOGROTATE[name].format(outside=outside)
        (config := c.root / "logrotate.conf").write_text(f"{f.folder}/{name}/app.json {{\nsu root root\n{rules}\n}}\n")
        subprocess.run([shutil.which("logrotate") or "/usr/sbin/logrotate", "--force", "--state", c.root / "logrotate.state", config], check=True)

    for turn in range(8):
        write()
        f.catch_up()
        write()
        for name in LEAVING:
            rotate(name)
        write()
        f.catch_up()
        write()
        time.sleep(draw.uniform(0, 0.6))
        os.killpg(f.process.pid, signal.SIGKILL)
        f.process.wait()
        for step, name in enumerate(draw.sample([name for name in LOGROTATE if name not in LEAVING], 8)):
            if step == turn:
                f.start()
            rotate(name)
            write()
            time.sleep(0.15)  # `dateformat -%s` needs a second between two rotations
    written = next(keys)
    eventually(lambda: f.has_ended() or (f.counts() or (0,))[0] >= written, "the follower loaded as many lines as were written")
    f.catch_up()
    counts = f.counts()
verdict(counts == (written, written), f"{written} lines were written, and a job gives {counts} rows and different rows")
