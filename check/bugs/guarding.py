"""What the reproductions about Python functions, rejected lines and users' rights share."""
import contextlib
import os
import subprocess
import sys
from pathlib import Path

import trial
from plain import plain
from sources import configure
from trial import BRAID, duck, eventually

QUARANTINE = ["--on-error", "quarantine"]
DRAW = "import random\ndef draw(x): return [random.randrange(20) for _ in x]"


@contextlib.contextmanager
def with_python(*nodes):
    """A cluster that allows Python functions, with the environment default. It needs uv, and takes pyarrow from bin/tools/wheels if that exists."""
    os.environ["PATH"] += os.pathsep + str(Path(sys.executable).parent)
    if (wheels := Path(trial.__file__).resolve().parents[2] / "bin/tools/wheels").exists():
        os.environ.update(UV_OFFLINE="1", UV_FIND_LINKS=str(wheels))
    with plain(*nodes) as c:
        os.environ["UV_CACHE_DIR"] = str(c.root / "uv")
        configure(c, dict.fromkeys(c.nodes, "programs: true\n"))
        c.must("environment", "add", "default", limit=200)
        yield c


def function(c, signature, code, clauses=""):
    return c.run("sql", f"CREATE OR REPLACE FUNCTION {signature} LANGUAGE PYTHON {clauses} AS $$\n{code}\n$$")


def rows(c, query, site=None):
    code, out, error = c.sql(query, site=site, limit=120)
    assert code == 0, (query, code, error)
    return out


def answer(c, query):
    """The rows, or None if the query is refused before it runs."""
    code, out, error = c.sql(query, limit=120)
    assert code in (0, 3), (query, code, error)
    return out if code == 0 else None


def load_events(c):
    """The table events has 3,000 rows at each site. Its id is unique, and every site has each depot and each kind."""
    for n, site in enumerate(sorted({node.split("/")[0] for node in c.nodes})):
        duck(f"COPY (SELECT range + {n * 3000} AS id, range % 20 AS depot, range % 5 AS kind FROM range(3000)) TO '{c.root}/{site}.parquet'")
        c.must("load", "events", c.root / f"{site}.parquet", site=site)


def add_user(c, name, roles="submit"):
    """Then pass the name as `site` to act as that user."""
    c.must("user", "add", name, "--roles", roles, "--site", "a", "--out", c.root / f"{name}.yaml")


def lines(start, end):
    return "".join(f'{{"id": {i}}}\n' for i in range(start, end))


class Follower:
    """Follows a folder of JSON lines into a table of that name, at site a."""

    def __init__(self, c, table, *flags):
        self.c, self.table, self.folder, self.said = c, table, c.root / table, c.root / f"{table}.said"
        self.folder.mkdir()
        command = [BRAID, "load", table, "--follow", self.folder, "--every", "1s", "--state", c.root / f"{table}.state", *flags]
        self.process = subprocess.Popen(command, env={**os.environ, "BRAID_PROFILE": str(c.root / "a.yaml")}, stdout=self.said.open("w"), stderr=subprocess.STDOUT)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.process.kill()
        self.process.wait()

    def append(self, name, text):
        with open(self.folder / name, "a") as log:
            log.write(text)

    def has(self, number):
        """Waits until the table has the row with this id. Gives False if the follower exits first."""
        query = f"SELECT count(*) > 0 FROM {self.table} WHERE id = {number}"
        found = lambda: self.c.run("sql", "--format", "csv", "--deadline", "3s", query)[1].endswith("true")
        eventually(lambda: self.process.poll() is not None or found(), f"the follower had loaded row {number}")
        return self.process.poll() is None
