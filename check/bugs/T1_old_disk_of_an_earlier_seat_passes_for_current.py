"""A node that comes back with an old disk catches up before it votes or answers (promise 80), and nothing confirmed is lost (81).

a/1's data folder is copied while it is the only voter. Its `ledger-mark` is kept out of the copy, as docs/ledger.md says. The cluster grows, and a/1's
disk is replaced once, which gives it a new seat. Later every node stops, and a/1 comes back first, with the old copy. It should give no confirmed answer
and confirm no write until the others are back. The control is the same without the replaced disk.
"""
import json
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor

from plain import plain
from signs import PATIENCE, answer_of_old_disk, await_mark
from trial import verdict


def play(new_seat):
    with plain("a/1") as c:
        data = c.folder("a/1") / "data"
        seat = lambda: json.loads((data / "ledger/seat.json").read_text())["Seat"]
        c.load("a", "t", [1])
        c.must("submit", "--name", "report", "--wait", "SELECT count(*) FROM t")
        c.stop("a/1")
        subprocess.run(["cp", "-a", data, c.root / "copy"], check=True)
        c.start("a/1")
        c.settle()
        c.add("a/2")
        c.add("a/3")
        assert c.until(lambda: c.must("nodes").count("voter") == 3, PATIENCE)
        c.load("a", "t", [2, 3])
        c.must("submit", "--name", "report", "--wait", "SELECT count(*) FROM t")
        if new_seat:
            first = seat()
            c.stop("a/1")
            shutil.rmtree(data)
            c.start("a/1")
            assert c.until(lambda: (data / "ledger/seat.json").exists() and seat() != first and "3 of 3 voters" in c.run("doctor")[1], PATIENCE)
        await_mark(c, "a/1")

        c.stop()
        shutil.rmtree(data)
        subprocess.run(["cp", "-a", c.root / "copy", data], check=True)
        c.start("a/1")
        wrong = []
        out = answer_of_old_disk(c, "a/1", "get", "report", "-")
        if out and out.split()[-1] != "3":
            wrong.append(f"`get report` exits with 0 and gives the replaced count {out.split()[-1]} for 3")
        made = c.run("sql", "--patience", "8s", "CREATE TABLE kept AS SELECT 42 AS n", limit=PATIENCE)[0] == 0

        c.start("a/2")
        c.start("a/3")
        assert c.until(lambda: c.sql("SELECT count(*) FROM t", site="a", limit=15)[1] == ["3"], PATIENCE)
        _, rows, error = c.sql("FROM kept", site="a")
        if made and rows != ["42"]:
            wrong.append(f"CREATE TABLE was confirmed, and once the others are back: {error}")
        return wrong


with ThreadPoolExecutor() as both:
    control, seen = both.map(play, [False, True])
assert not control, control
verdict(not seen, "; ".join(seen) or "the old disk neither answered nor confirmed")
