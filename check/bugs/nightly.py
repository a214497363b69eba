"""What the scripts on an ordinary night share: a follower, a dbt project, and dates. They run from the project's root."""
import datetime
import itertools
import os
import signal
import subprocess
from pathlib import Path

from trial import BRAID, duck, eventually

TODAY = datetime.datetime.now(datetime.UTC).date()


def ago(days):
    return TODAY - datetime.timedelta(days)


def parquet(path, select):
    """The file appears whole."""
    path.parent.mkdir(parents=True, exist_ok=True)
    duck(f"COPY ({select}) TO '{path.with_name('.new')}' (FORMAT parquet)")
    path.with_name(".new").rename(path)


class Follower:
    """`braid load TABLE --follow FOLDER` at site a. The table has a column k, and markers have negative values in it."""

    def __init__(self, c, table):
        self.c, self.table, self.folder, self.log, self.marks = c, table, c.root / "logs" / table, c.root / f"{table}.log", itertools.count(1)
        self.folder.mkdir(parents=True)

    def start(self):
        with open(self.log, "a") as log:
            self.process = subprocess.Popen([BRAID, "load", self.table, "--follow", self.folder, "--state", self.c.root / f"state-{self.table}", "--every", "300ms"],
                                            env={**os.environ, "BRAID_PROFILE": str(self.c.root / "a.yaml")}, stdout=log, stderr=log, stdin=subprocess.DEVNULL)

    def __enter__(self):
        self.start()
        return self

    def __exit__(self, *_):
        self.stop()

    def stop(self):
        self.process.send_signal(signal.SIGCONT)
        self.process.terminate()
        self.process.wait(60)

    def has_ended(self):
        return self.process.poll() is not None

    def ask(self, query):
        """The first row, without a wait for input."""
        code, out, _ = self.c.run("sql", "--format", "csv", "--allow-partial", query, site="a")
        return out.splitlines()[1] if code == 0 else None

    def catch_up(self):
        """Returns once it has loaded two markers in today's folder, one after the other, or has ended. So a whole round has passed."""
        for n in itertools.islice(self.marks, 2):
            parquet(self.folder / f"day={TODAY}/marker{n}.parquet", f"SELECT -{n}::BIGINT AS k")
            eventually(lambda n=n: self.has_ended() or self.ask(f"SELECT count(*) FROM {self.table} WHERE k = -{n}") == "1", "the follower loaded a marker")

    def said(self):
        return [line for line in self.log.read_text().splitlines() if line.startswith(("braid:", "by --append"))]


def dbt_project(c, name, files):
    """Gives the words of `braid` that run dbt on a new project. The adapter is the checkout's, or `$ADAPTER`."""
    project, adapter = c.root / name, Path(os.environ.get("ADAPTER", "adapters/dbt-braid")).resolve()
    given = {"dbt_project.yml": "name: p\nprofile: p\nflags: {send_anonymous_usage_stats: false}\n", "profiles.yml": "p:\n  target: night\n  outputs:\n    night: {type: braid}\n"}
    for path, text in (given | files).items():
        (project / path).parent.mkdir(parents=True, exist_ok=True)
        (project / path).write_text(text)
    return ["env", "--", "env", "PYTHONDONTWRITEBYTECODE=1", "DBT_USE_COLORS=false", f"PYTHONPATH={adapter}", f"DBT_PROJECT_DIR={project}", f"DBT_PROFILES_DIR={project}", Path("bin/tools/dbt").resolve()]
