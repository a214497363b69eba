"""The record of the slow tests' outcomes, each under a hash of all that the test depends on.

A test that has passed need not be played again on the same code. One that has failed stays failed, however often it is
played, until that hash changes. Failures are kept under their old hashes too, so going back to such code does not clear them.
Any edit changes the hash, so a failure also stands on all later code until journal/failures.md names its cause and its fix.
"""

import hashlib
import posixpath
import re
import subprocess
import threading
from collections.abc import Iterable
from dataclasses import dataclass
from functools import cache
from pathlib import Path

HEADER = "# Written by check/suite.py. Never edit it by hand. Each line has an outcome, a test, a hash, and seconds.\n"

# No slow test depends on these, unless they are its own. Every other file is the product, the harness or a pinned tool.
NOT_SHARED = re.compile(
    r"\.(md|png)$|_test\.go$|(^|/)testdata/|^(docs|journal|bench)/|^check/(?!suite\.py$)|^\.ci/(results|unlinted)\.txt$"
)


class Tree:
    """The files of a checkout as they are on disk, whether committed or not."""

    def __init__(self, root: Path) -> None:
        self.root = root
        words = ["git", "ls-files", "-z", "--cached", "--others", "--exclude-standard"]
        listed = subprocess.run(words, cwd=root, check=True, text=True, stdout=subprocess.PIPE).stdout.split("\0")
        self.files = sorted({name for name in listed if (root / name).is_file()})
        self.digest_of_file = cache(lambda name: hashlib.sha256((root / name).read_bytes()).hexdigest())
        self.shared = self.digest_of_files(name for name in self.files if not NOT_SHARED.search(name))

    def digest_of_files(self, names: Iterable[str], *more: str) -> str:
        lines = [*(f"{name} {self.digest_of_file(name)}" for name in sorted(set(names))), *more]
        return hashlib.sha256("\n".join(lines).encode()).hexdigest()[:16]

    def digest(self, own: Iterable[str], *more: str) -> str:
        """The hash of a test that has these files of its own."""
        return self.digest_of_files(own, self.shared, *more)

    def go_tests(self, package: str) -> list[str]:
        return [name for name in self.files if posixpath.dirname(name) == package and name.endswith("_test.go")]

    def go_test_files(self, package: str) -> list[str]:
        """A package's tests, its testdata, and whatever they name outside it, such as a page whose examples they run."""
        tests, prefixes = self.go_tests(package), {package + "/testdata"}
        for test in tests:
            for path in re.findall(r'(?<![\w/.])(?:\.\./)+\w[\w./-]*', (self.root / test).read_text()):
                prefixes.add(posixpath.normpath(f"{package}/{path}"))
        return tests + [name for name in self.files if name.startswith(tuple(prefixes))]


@dataclass(frozen=True, order=True)
class Outcome:
    test: str
    digest: str
    passed: bool
    seconds: int


class Results:
    """The file of outcomes. Each is saved as it comes, so stopping a run does not lose a failure."""

    def __init__(self, path: Path) -> None:
        self.path, self.lock = path, threading.Lock()
        lines = path.read_text().splitlines() if path.exists() else []
        rows = (line.split() for line in lines if not line.startswith("#"))
        self.outcomes = [Outcome(test, digest, word == "passed", int(seconds)) for word, test, digest, seconds in rows]

    def passed(self, test: str, digest: str) -> bool | None:
        """None if the test has not been played on this very code."""
        found = [outcome.passed for outcome in self.outcomes if (outcome.test, outcome.digest) == (test, digest)]
        return all(found) if found else None

    def unexplained(self, accounts: Path) -> list[Outcome]:
        """The failures that have no row with a cause and a fix in a table in Markdown."""
        rows = re.findall(r"(?m)^\| `(\S+)` \| (\w+) \|(.*)\|(.*)\|$", accounts.read_text() if accounts.exists() else "")
        explained = {(test, digest) for test, digest, cause, fix in rows if cause.strip() and fix.strip()}
        return [outcome for outcome in self.outcomes if not outcome.passed and (outcome.test, outcome.digest) not in explained]

    def seconds(self, test: str) -> int:
        """How long the test took on any code, or 0."""
        return max((outcome.seconds for outcome in self.outcomes if outcome.test == test), default=0)

    def add(self, new: Outcome) -> None:
        with self.lock:
            if self.passed(new.test, new.digest) is not False:
                self.outcomes = [old for old in self.outcomes if old.test != new.test or not old.passed] + [new]
                self.save()

    def keep_only(self, tests: set[str]) -> None:
        """Forgets that tests which no longer exist have passed."""
        self.outcomes = [outcome for outcome in self.outcomes if outcome.test in tests or not outcome.passed]
        self.save()

    def save(self) -> None:
        lines = (f"{'passed' if o.passed else 'FAILED'} {o.test} {o.digest} {o.seconds}\n" for o in sorted(self.outcomes))
        draft = self.path.with_suffix(".draft")
        draft.write_text(HEADER + "".join(lines))
        draft.replace(self.path)
