"""What the reproductions about clients share: a cluster on loopback whose address and token are in this process's environment."""
import contextlib
import json
import os
import shlex
import subprocess
import sys
import tempfile
from pathlib import Path

import psycopg
import trial
from plain import plain
from trial import BRAID, verdict


@contextlib.contextmanager
def serving(*nodes):
    with plain(*(nodes or ("a/1", "b/1"))) as c:
        os.environ["BRAID_PROFILE"] = str(c.root / "admin.yaml")
        for word in shlex.split(c.must("env")):
            name, is_set, value = word.partition("=")
            if is_set:
                os.environ[name] = value
        yield c


def run(*statements):
    """Runs each statement by itself on a new connection, and gives the last one's rows, if it has any."""
    with psycopg.connect(autocommit=True) as db:
        for sql in statements:
            cursor = db.execute(sql)
        return cursor.fetchall() if cursor.description else None


def in_project(path):
    """A path from the project's root, which is the working folder, or else the harness's."""
    return Path(path).resolve() if Path(path).exists() else Path(trial.__file__).resolve().parents[2] / path


class Dbt:
    """A dbt project whose models are in the schema mart. It needs bin/tools/dbt."""

    def __init__(self, folder):
        self.folder = Path(folder)
        self.write("dbt_project.yml", "name: p\nprofile: p\nflags: {send_anonymous_usage_stats: false}\n")
        self.write("profiles.yml", "p:\n  target: night\n  outputs:\n    night: {type: braid, schema: mart, threads: 4}\n")

    def write(self, name, text):
        (self.folder / name).parent.mkdir(parents=True, exist_ok=True)
        (self.folder / name).write_text(text)

    def start(self, *words):
        env = {**os.environ, "PYTHONDONTWRITEBYTECODE": "1", "DO_NOT_TRACK": "1", "PYTHONPATH": str(in_project("adapters/dbt-braid"))}
        command = [in_project("bin/tools/dbt"), *words, "--project-dir", self.folder, "--profiles-dir", self.folder, "--no-use-colors"]
        return subprocess.Popen(command, env=env, cwd=self.folder, text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)

    def outcomes(self, started):
        """Waits for a run, and gives each model's status, such as success or error."""
        self.said = started.communicate(timeout=240)[0]
        assert "TOTAL=" in self.said, self.said
        results = json.loads((self.folder / "target/run_results.json").read_text())["results"]
        return {result["unique_id"].split(".")[-1]: result["status"] for result in results}

    def __call__(self, *words):
        return self.outcomes(self.start(*words))


def translated(query):
    """The rows of a Spark query after braid-spark, as text and sorted, or None if the translator refuses it by name."""
    env = {**os.environ, "PYTHONDONTWRITEBYTECODE": "1", "PYTHONPATH": str(in_project("adapters/braid-spark"))}
    with tempfile.TemporaryDirectory() as folder:
        Path(folder, "braid").symlink_to(BRAID)
        done = subprocess.run([sys.executable, "-m", "braid_spark"], input=query, env=env | {"PATH": f"{folder}:{env['PATH']}"}, text=True, capture_output=True, check=False)
    if "cannot translate" in done.stderr:
        return None
    assert done.returncode == 0, done.stderr
    return sorted("|".join("NULL" if value is None else str(value) for value in row) for row in run(done.stdout))


def compare_with_spark(tables, control, cases):
    """Both map queries to the rows that PySpark 4.3.0 gave in UTC, with | between the values."""
    with serving("a/1"):
        run(*tables)
        for query, rows in control.items():
            assert (seen := translated(query)) == sorted(rows), (query, seen, rows)
        wrong = [f"{query} gave {seen}, and Spark {sorted(rows)}" for query, rows in cases.items() if (seen := translated(query)) not in (None, sorted(rows))]
    verdict(not wrong, "; ".join(wrong) or "each query gave Spark's rows, or was refused")
