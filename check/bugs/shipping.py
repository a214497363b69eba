"""What the scripts on loading and following share."""
import contextlib
import itertools
import json
import os
import re
import signal
import subprocess

from trial import BRAID, eventually


class Follower:
    """A running `braid load TABLE --follow FOLDER` on a cluster of plain.py. Its files have the columns k and note."""

    def __init__(self, c, table, *flags, under="", suffix="json", site="a", every="300ms"):
        self.c, self.table, self.under, self.suffix, self.site, self.marks = c, table, under, suffix, site, itertools.count()
        self.folder, self.state, self.log = c.root / "logs" / table, c.root / "state" / table, c.root / f"{table}.log"
        (self.folder / under).mkdir(parents=True, exist_ok=True)
        self.words = [BRAID, "load", table, "--follow", self.folder, "--state", self.state, "--every", every, *flags]
        self.process = None

    def start(self):
        with open(self.log, "a") as log:
            env = {**os.environ, "BRAID_PROFILE": str(self.c.root / f"{self.site}.yaml"), "BRAID_LOADER": self.table, "XDG_CACHE_HOME": str(self.c.root / "cache")}
            self.process = subprocess.Popen(self.words, env=env, stdout=log, stderr=log, stdin=subprocess.DEVNULL, start_new_session=True)

    def stop(self):
        """As a service manager does: the follower may finish its load."""
        if self.process and self.process.poll() is None:
            self.process.terminate()
            try:
                self.process.wait(30)
            except subprocess.TimeoutExpired:
                os.killpg(self.process.pid, signal.SIGKILL)
                self.process.wait()

    def retire(self):
        """Stops it, and runs the command that it then prints."""
        self.stop()
        if printed := re.findall(r"to retire it, run `braid (.*)`", self.said()):
            self.c.must(*printed[-1].split(), site=self.site)

    def has_ended(self):
        return self.process.poll() is not None

    def said(self):
        return self.log.read_text()

    def ask(self, query):
        code, rows, _ = self.c.sql(query, site=self.site, limit=20)
        return rows if code == 0 else None

    def catch_up(self):
        """Returns once the follower has loaded two small files of its own, one after the other, or has ended. So a whole round has begun and ended since the call."""
        for _ in range(2):
            n = next(self.marks)
            text = lines([-1 - n], f"marker {n}") if self.suffix == "json" else f"k,note\n{-1 - n},marker {n}\n"
            (self.folder / self.under / f"marker{n}.{self.suffix}").write_text(text)
            eventually(lambda n=n: self.has_ended() or self.ask(f"SELECT count(*) FROM {self.table} WHERE k = {-1 - n}") == ["1"], "the follower loaded a marker")

    def counts(self, where="true"):
        """How many rows the table has besides the markers, and how many different ones."""
        rows = self.ask(f"SELECT count(*), count(DISTINCT k) FROM {self.table} WHERE k >= 0 AND {where}")
        return rows and tuple(map(int, rows[0].split(",")))


@contextlib.contextmanager
def following(c, table, *flags, **options):
    follower = Follower(c, table, *flags, **options)
    follower.start()
    try:
        yield follower
    finally:
        follower.stop()
        print(f"warnings and errors of the follower of {table}:", [line for line in follower.said().splitlines() if line.startswith(("warning", "braid"))])


def lines(keys, note="request served"):
    return "".join(json.dumps({"k": k, "note": f"{note} {k}"}) + "\n" for k in keys)
