#!/usr/bin/env python3
"""Plays the Go tests under the race detector, and then the reproductions of bugs. `make test-all` runs it.

A slow test is a Go package whose tests start real nodes, or a reproduction. Its outcome goes to .ci/results.txt, and the run
fails if any outcome for this code is a failure, whether old or new. So it does while journal/failures.md lacks the cause
and the fix of a failure on any code. The other packages are always played, and never recorded.
"""

import argparse
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import zlib
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from bugs import reproductions
from results import Outcome, Results, Tree

ROOT = Path(__file__).resolve().parents[1]
CORES = len(os.sched_getaffinity(0))
# Tests of real processes miss their moments on a crowded machine, so fewer run at once than there are cores.
PACKAGES_AT_ONCE, TESTS_AT_ONCE, REPRODUCTIONS_AT_ONCE = (CORES + 5) // 6, (CORES + 7) // 8, (CORES + 1) // 2
STARTS_NODES = {"braid/internal/lab/cluster", "braid/internal/ledger/voter"}
# These take over ten minutes each, and would be left to run alone at the end.
PARTS = {"cmd/braid": 3, "internal/node": 3}
# Packages that are not recorded have no known length. These are the longest of them.
LONG = {"internal/plan", "internal/kernel", "internal/mesh", "internal/ledger"}
ACCOUNTS = "journal/failures.md"
# Any other flag in GOFLAGS, such as -short, -run or -overlay, could change what a test does under the same hash.
HARMLESS_FLAGS = {"buildvcs", "mod", "modcacherw", "p", "trimpath"}


@dataclass(frozen=True)
class Test:
    name: str
    # play is given a folder for logs, and gives whether the test passed, and what to print.
    play: Callable[[Path], tuple[bool, str]]
    # digest is None for a test that is always played afresh.
    digest: str | None


def play_package(package: str, choice: list[str], logs: Path) -> tuple[bool, str]:
    flags = ["-race", "-count=1", "-timeout=60m", f"-parallel={TESTS_AT_ONCE}", "-artifacts", f"-outputdir={logs}"]
    done = subprocess.run(
        ["go", "test", *flags, *choice, f"./{package}"],
        cwd=ROOT, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, errors="replace", check=False,
    )  # fmt: skip
    (logs / "output.log").write_text(done.stdout)
    return done.returncode == 0, done.stdout.rstrip()


def divide(names: list[str], parts: int) -> list[list[str]]:
    """The flags of `go test` for each part. The last part skips the others' tests, so it plays any that the names lack."""
    groups = [[name for name in names if zlib.crc32(name.encode()) % parts == part] for part in range(parts - 1)]
    others = [name for group in groups for name in group]
    return [[f"-run=^({'|'.join(group)})$"] for group in groups] + [[f"-skip=^({'|'.join(others)})$"]]


def package_tests(tree: Tree) -> list[Test]:
    words = ["go", "list", "-test", "-f", '{{.ImportPath}} {{join .Deps " "}}', "./..."]
    tests = []
    for line in subprocess.run(words, cwd=ROOT, check=True, text=True, stdout=subprocess.PIPE).stdout.splitlines():
        binary, *imports = line.split()
        package = binary.removeprefix("braid/").removesuffix(".test")
        if not binary.endswith(".test") or package == "internal/sim":  # `make test-sim` plays that one
            continue
        digest = tree.digest(tree.go_test_files(package)) if STARTS_NODES & set(imports) else None
        if package not in PARTS:
            tests.append(Test(package, partial(play_package, package, []), digest))
            continue
        source = "".join((ROOT / name).read_text() for name in tree.go_tests(package))
        for number, choice in enumerate(divide(re.findall(r"(?m)^func (Test\w+)\(", source), PARTS[package]), 1):
            tests.append(Test(f"{package}#{number}", partial(play_package, package, choice), digest))
    return tests


def play_reproduction(path: Path, logs: Path) -> tuple[bool, str]:
    played = reproductions.play(path, logs)
    return played.expected, played.line


def reproduction_test(tree: Tree, path: Path) -> Test:
    own = [str(path.relative_to(ROOT)), *(name for name in tree.files if re.fullmatch(r"check/bugs/[a-z]\w*\.py", name))]
    if path.suffix == ".go":
        own += tree.go_test_files(reproductions.package(path))
    return Test(path.stem, partial(play_reproduction, path), tree.digest(own, reproductions.status(path)))


@dataclass
class Suite:
    results: Results
    logs: Path
    only_new: bool

    def play(self, test: Test) -> bool:
        recorded = self.results.passed(test.name, test.digest) if test.digest else None
        if recorded is None or not self.only_new:
            logs, began = self.logs / re.sub(r"\W", "-", test.name), time.time()
            logs.mkdir(parents=True, exist_ok=True)
            passed, printed = test.play(logs)
            if test.digest:
                self.results.add(Outcome(test.name, test.digest, passed, round(time.time() - began)))
            if passed:
                shutil.rmtree(logs)
            print(printed if passed else f"{printed}\nThe logs of {test.name} are in {logs}", flush=True)
            if not passed:
                return False
        if recorded is False:
            print(f"FAIL\t{test.name} has failed on this very code before. Find the cause, and fix the code or the test.", flush=True)
        return recorded is not False

    def failures(self, tests: list[Test], at_once: int) -> list[str]:
        with ThreadPoolExecutor(at_once) as pool:
            return [test.name for test, passed in zip(tests, pool.map(self.play, tests)) if not passed]


def longest_first(packages: list[Test], results: Results) -> list[Test]:
    """So that none is left to run alone at the end."""
    return sorted(packages, key=lambda test: (test.name.partition("#")[0] not in {*LONG, *PARTS}, -results.seconds(test.name)))


def harmless(go_flags: str) -> str:
    """The value for GOFLAGS. It is never empty, since Go would then take the one that `go env -w` has stored."""
    return " ".join(flag for flag in go_flags.split() if flag.lstrip("-").partition("=")[0] in HARMLESS_FLAGS) or "-tags="


def prepare() -> None:
    """Has the tests run this checkout's code in full, whatever the caller has built or set."""
    go_flags = subprocess.run(["go", "env", "GOFLAGS"], check=True, text=True, stdout=subprocess.PIPE).stdout
    os.environ.update(GOFLAGS=harmless(go_flags), BRAID=str(ROOT / "bin/braid"), BRAID_NEED_TOOLS="1")
    os.environ["PATH"] = f"{ROOT}/bin/tools:{ROOT}/bin/tools/python/bin:{os.environ['PATH']}"
    os.chdir(ROOT)
    subprocess.run(["go", "build", "-o", "bin/braid", "./cmd/braid"], check=True)


def report_unexplained(results: Results) -> bool:
    missing = results.unexplained(ROOT / ACCOUNTS)
    for outcome in missing:
        print(f"FAIL\t{ACCOUNTS} needs this row: | `{outcome.test}` | {outcome.digest} | its cause | its fix |", flush=True)
    return bool(missing)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--only-new", action="store_true", help="do not play a slow test that has an outcome for this code")
    parser.add_argument("--logs", type=Path, help="where to keep the logs of failed tests; by default, a new temporary folder")
    options = parser.parse_args()
    signal.signal(signal.SIGINT, signal.SIG_DFL)  # a test that is interrupted has no outcome, so end before recording one
    tree, results = Tree(ROOT), Results(ROOT / ".ci/results.txt")
    prepare()
    report_unexplained(results)  # now too, so that the rows can be written while the tests run
    suite = Suite(results, options.logs or Path(tempfile.mkdtemp(prefix="braid-tests-")), options.only_new)
    heavy, light = ([reproduction_test(tree, path) for path in paths] for paths in reproductions.in_turns(reproductions.find()))
    turns = [(longest_first(package_tests(tree), results), PACKAGES_AT_ONCE), (heavy, REPRODUCTIONS_AT_ONCE), (light, REPRODUCTIONS_AT_ONCE)]
    names = {test.name for tests, _ in turns for test in tests}
    results.keep_only(names)
    failed = [name for tests, at_once in turns for name in suite.failures(tests, at_once)]
    for name in failed:  # again, since CI may keep only the end of its log
        print("failed:", name)
    unexplained = report_unexplained(results)
    print(f"suite: {len(names) - len(failed)} passed, {len(failed)} failed")
    sys.exit(bool(failed) or unexplained)


if __name__ == "__main__":
    main()
