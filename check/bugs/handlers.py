"""What the scripts on Python functions and on followed logs share."""
import contextlib
import os
import sys
import time
from pathlib import Path

from plain import Plain, plain
from trial import BRAID


@contextlib.contextmanager
def python_cluster():
    """One node that runs Python functions with pyarrow and NumPy. It needs uv, as `braid environment add` does.

    Its table `t` has k = 0 to 5.
    """
    os.environ["PATH"] += os.pathsep + str(Path(sys.executable).parent)
    if (wheels := BRAID.parent / "tools" / "wheels").is_dir():
        os.environ.setdefault("UV_FIND_LINKS", str(wheels))
        os.environ.setdefault("UV_OFFLINE", "1")
    start = Plain.start

    def start_with_programs(c, node, *words):
        with open(c.folder(node) / "node.yaml", "a") as config:
            config.write("programs: true\n")
        start(c, node, *words)

    Plain.start = start_with_programs
    with plain("a/0") as c:
        os.environ["XDG_CACHE_HOME"] = str(c.root / "cache")
        (c.root / "requirements.txt").write_text("numpy\n")
        c.must("environment", "add", "default", "--requirements", c.root / "requirements.txt", site="a", limit=240)
        c.load("a", "t", range(6))
        yield c


def call(c, signature, body, select, *flags):
    """Defines the function `f`, whose handler is `body` after `def f`, and selects over `t`. Gives the rows, or None if braid refuses."""
    code = f"import datetime, numpy as np, pyarrow as pa, pyarrow.compute as pc\ndef f{body}\n"
    status, out, error = c.run("sql", f"CREATE OR REPLACE FUNCTION f{signature} LANGUAGE PYTHON WITH (handler = 'f') AS $$\n{code}$$", site="a")
    if status == 0:
        status, out, error = c.run("sql", "--format", "csv", *flags, f"SELECT {select} FROM t ORDER BY k", site="a", limit=120)
    assert status is not None, error
    if status:
        print(f"refused: f{signature}: {error}")
        assert "function" in error.lower(), error
    return out.splitlines()[1:] if status == 0 else None


def write(log, text):
    log.write(text.encode() if isinstance(text, str) else text)
    log.flush()


def outcome(follower, want, lasting=0):
    """After a whole round, and for so many seconds more unless it is right: the counts of a finished job, or None if jobs wait or fail."""
    end = time.time() + lasting
    while True:
        if follower.has_ended() or not follower.c.answer_or_wait(f"SELECT count(*) FROM {follower.table}", lasting=3)[0]:
            follower.catch_up()
        code, _, _ = follower.c.answer_or_wait(f"SELECT count(*) FROM {follower.table}", lasting=5)
        counts = None if code else follower.counts()
        if counts in (None, (want, want)) or follower.has_ended() or time.time() >= end:
            return counts
        time.sleep(5)
