"""The nodes have been upgraded, and one loader's machine still has the release of commit 99beb76 (wire version 5).

docs/performance.md: a loader "from before wire version 8 is refused, and its load holds jobs". So either that loader is refused
outright, or its failed load holds the jobs that may read its day. The control is the same two commands with the nodes' own release.
$OLD_BRAID names the old program. Without it, that is built from the history of the checkout that has trial.py.
"""
import datetime
import gzip
import os
import subprocess
import tempfile
from pathlib import Path

import plain
import trial
from trial import verdict

DAY = datetime.datetime.now(datetime.UTC).date() - datetime.timedelta(days=1)


def build_old(folder):
    checkout = Path(trial.__file__).resolve().parents[2]
    source = subprocess.run(["git", "-C", checkout, "archive", "99beb76"], check=True, capture_output=True).stdout
    subprocess.run(["tar", "-x", "-C", folder], input=source, check=True)
    subprocess.run(["go", "build", "-o", "braid", "./cmd/braid"], cwd=folder, check=True)
    return Path(folder, "braid")


def night(c, table, loader):
    """The exit codes of a good load and of one with a truncated file, and then the job's answer."""
    day = c.root / "files" / table / f"day={DAY}"
    day.mkdir(parents=True)

    def load():
        plain.BRAID = loader
        code = c.run("load", table, day.parent, site="a")[0]
        plain.BRAID = trial.BRAID
        return code

    (day / "early.csv").write_text("k\n1\n2\n")
    first = load()
    (day / "late.csv").write_text("k\n100\n200\n")
    (day / "later.csv.gz").write_bytes(gzip.compress(b"k\n" + b"".join(b"%d\n" % k for k in range(1000, 2000)))[:-20])
    return first, load(), c.sql(f"SELECT sum(k) FROM {table} WHERE day = '{DAY}'", limit=10)


with tempfile.TemporaryDirectory() as tmp:
    old = Path(os.environ.get("OLD_BRAID") or build_old(tmp))
    with plain.plain("a/1", "b/1", "c/1") as c:
        first, second, (code, _, error) = night(c, "control", trial.BRAID)
        assert (first, second, code) == (0, 1, None) and "gave up a load" in error, "the control failed"
        first, second, (code, rows, error) = night(c, "scans", old)
        verdict(first != 0 or code != 0, f"the old loader exited with {first} and then {second}; the job exited with {code}, gave {rows} and said {error!r}")
