"""Finds the reproductions of bugs, and plays one. `run` and ../suite.py use it."""

import json
import os
import re
import subprocess
import sys
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path

HERE = Path(__file__).resolve().parent
JOURNAL = HERE.parents[1] / "journal/bugs"
LIMIT_S = 900
# These need many cores to keep their time limits, so they are played before the others and not beside them.
HEAVY = {"D2", "J1"}
EXPECTED = {"fixed": {"right"}, "open": {"BUG"}, "open, a race": {"BUG", "right"}, "no bug": {"right"}, "a limit": {"BUG"}}
# No reproduction may reach a real store or a package index, or report to dbt's makers.
OFFLINE = {
    "AWS_EC2_METADATA_DISABLED": "true",
    "AWS_ENDPOINT_URL": "http://127.0.0.1:9",
    "AWS_ACCESS_KEY_ID": "none",
    "AWS_SECRET_ACCESS_KEY": "none",
    "AWS_REGION": "us-east-1",
    "DO_NOT_TRACK": "1",
    "UV_OFFLINE": "1",
    "UV_FIND_LINKS": str(HERE.parents[1] / "bin/tools/wheels"),
}


@dataclass(frozen=True)
class Played:
    result: str
    expected: bool
    line: str


def find() -> list[Path]:
    paths = [*HERE.glob("[A-Z][0-9]*.py"), *HERE.glob("testdata/**/bug_*_test.go")]
    return sorted(paths, key=lambda path: (name(path)[0], int(name(path)[1:])))


def in_turns(paths: list[Path]) -> tuple[list[Path], list[Path]]:
    return [path for path in paths if name(path) in HEAVY], [path for path in paths if name(path) not in HEAVY]


def name(path: Path) -> str:
    return path.name.removeprefix("bug_").partition("_")[0]


def package(path: Path) -> str:
    """The package over which a reproduction in Go is laid."""
    return str(path.parent.relative_to(HERE / "testdata"))


def status(path: Path) -> str:
    """A reproduction without an entry in the journal, such as the power cuts, guards what has always held."""
    entry = JOURNAL / f"{name(path)}.md"
    return re.findall(r"(?m)^Status: (.*)$", entry.read_text())[0] if entry.exists() else "fixed"


def command(path: Path, scratch: Path) -> list[str]:
    if path.suffix == ".py":
        return [sys.executable, "-B", str(path)]
    overlay = scratch / "overlay.json"
    overlay.write_text(json.dumps({"Replace": {str(Path.cwd() / package(path) / path.name): str(path)}}))
    flags = [f"-overlay={overlay}", "-vet=off", "-count=1", "-v", f"-timeout={LIMIT_S - 60}s"]
    return ["go", "test", *flags, f"-run=^TestBug{name(path)}([^0-9]|$)", f"./{package(path)}"]


def sign_of(path: Path) -> str | None:
    """The pattern of what a reproduction in Go prints when its bug shows. One that is expected to show must have it."""
    found = re.search(r"(?m)^// Shows as: (.+)$", path.read_text())
    return found[1] if found else None


def outcome(path: Path, code: int, text: str) -> str:
    if path.suffix == ".py":
        return "right" if code == 0 else "BUG" if code == 1 and re.search(r"(?m)^BUG: ", text) else "BROKE"
    if "--- FAIL: TestBug" in text or (code and "=== RUN" in text):
        sign = sign_of(path)
        return "BUG" if (re.search(sign, text) if sign else "BUG" not in EXPECTED[status(path)]) else "BROKE"
    return "right" if code == 0 and "--- PASS: TestBug" in text else "BROKE"


def play(path: Path, logs: Path | None) -> Played:
    """Leaves its output and its nodes' logs in the folder `logs`, if one is given."""
    began, env = time.time(), {**os.environ, **OFFLINE, "PATH": f"{Path.cwd()}/bin/tools:{os.environ['PATH']}"}
    if logs:
        logs.mkdir(parents=True, exist_ok=True)
        env["TRIAL_LOGS"] = str(logs.resolve())
    with tempfile.TemporaryDirectory() as scratch:
        # An interrupt lets the script stop its cluster, and thaw and detach its file systems.
        done = subprocess.run(
            ["timeout", "-s", "INT", "-k", "60", str(LIMIT_S), *command(path, Path(scratch))],
            env=env, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, errors="replace", check=False,
        )  # fmt: skip
    if logs:
        (logs / "output.log").write_text(done.stdout)
    result = outcome(path, done.returncode, done.stdout)
    expected = result in EXPECTED[status(path)]
    line = f"{name(path):4} {result:5} {time.time() - began:4.0f} s  {path.relative_to(HERE)} ({status(path)})"
    if not expected:
        advice = "if it is fixed, say so in the journal and in the README"
        line += "\n     NOT AS EXPECTED: " + (advice if result == "right" else done.stdout[-3000:].strip())
    return Played(result, expected, line)
