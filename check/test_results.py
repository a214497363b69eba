"""A slow test's outcome stands for just the code that it was played on, and playing again cannot clear a failure."""

import contextlib
import io
import re
import subprocess
import tempfile
import unittest
from pathlib import Path

import suite
from bugs import reproductions
from results import Results, Tree

FILES = {
    "go.mod": "module braid",
    "README.md": "words",
    "docs/tutorial.md": "braid sql",
    "docs/design.md": "words",
    ".ci/requirements.txt": "duckdb==1",
    "bench/days.py": "pass",
    "internal/node/node.go": "package node",
    "internal/node/node_test.go": 'read("../../docs/tutorial.md", "../load/testdata/" + name, "../..")',
    "internal/node/testdata/night.txt": "a transcript",
    "internal/load/load.go": "package load",
    "internal/load/load_test.go": "package load",
    "internal/load/testdata/rows.csv": "k",
    "internal/lab/labtest/labtest.go": "package labtest",
}


class Checkout(unittest.TestCase):
    def setUp(self):
        self.root = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.enterContext(contextlib.redirect_stdout(io.StringIO()))
        subprocess.run(["git", "init", "-q", self.root], check=True)
        for name, text in FILES.items():
            (self.root / name).parent.mkdir(parents=True, exist_ok=True)
            (self.root / name).write_text(text)
        self.logs = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.plays = 0

    def digest(self):
        tree = Tree(self.root)
        return tree.digest(tree.go_test_files("internal/node"))

    def change(self, name):
        with (self.root / name).open("a") as file:
            file.write("\nmore")

    def run_suite(self, passes, only_new=True, recorded=True):
        """Whether a run passes, in which the one test would pass or not."""

        def play(logs):
            self.plays += 1
            (logs / "node.log").write_text("why")
            return passes, ""

        run = suite.Suite(Results(self.root / ".ci/results.txt"), self.logs, only_new)
        return not run.failures([suite.Test("internal/node", play, self.digest() if recorded else None)], 1)

    def test_the_hash_has_all_that_a_test_depends_on_and_nothing_else(self):
        unrelated = {"README.md", "docs/design.md", "bench/days.py", "internal/load/load_test.go"}
        for name in [*FILES, "internal/node/new.go"]:
            before = self.digest()
            self.change(name)
            self.assertEqual(self.digest() == before, name in unrelated, name)

    def test_a_pass_is_not_played_again_until_the_code_changes(self):
        self.assertTrue(self.run_suite(passes=True))
        self.change("README.md")
        self.assertTrue(self.run_suite(passes=False))
        self.assertEqual(self.plays, 1)
        self.change("internal/load/load.go")
        self.assertFalse(self.run_suite(passes=False))

    def test_running_again_cannot_clear_a_failure(self):
        self.assertFalse(self.run_suite(passes=False))
        self.change("README.md")
        self.change("internal/load/load_test.go")
        for only_new in True, False, True:
            self.assertFalse(self.run_suite(passes=True, only_new=only_new))
        self.assertEqual(self.plays, 2)

    def test_a_change_of_the_code_or_the_test_clears_a_failure_but_undoing_it_does_not(self):
        self.assertFalse(self.run_suite(passes=False))
        for name in "internal/node/node.go", "internal/node/node_test.go":
            self.change(name)
            self.assertTrue(self.run_suite(passes=True))
            (self.root / name).write_text(FILES[name])
            self.assertFalse(self.run_suite(passes=True))

    def test_a_failure_needs_its_cause_and_its_fix_on_any_later_code(self):
        self.run_suite(passes=False)
        row, accounts = f"| `internal/node` | {self.digest()} |", self.root / "journal.md"
        self.change("go.mod")
        self.run_suite(passes=True)
        for text, missing in {
            "": 1, f"{row} | a lock |": 1, f"{row} a race | |": 1, "| `internal/node` | 0123 | a race | a lock |": 1,
            f"{row} a race | a lock |": 0,
        }.items():  # fmt: skip
            accounts.write_text(text + "\n")
            self.assertEqual(len(Results(self.root / ".ci/results.txt").unexplained(accounts)), missing, text)

    def test_a_failure_outweighs_an_earlier_pass(self):
        self.assertTrue(self.run_suite(passes=True))
        self.assertFalse(self.run_suite(passes=False, only_new=False))
        self.assertFalse(self.run_suite(passes=True))

    def test_a_test_without_real_nodes_is_always_played(self):
        self.assertTrue(self.run_suite(passes=True, recorded=False))
        self.assertFalse(self.run_suite(passes=False, recorded=False))

    def test_only_a_failures_logs_are_kept(self):
        self.run_suite(passes=True)
        self.assertEqual(list(self.logs.rglob("*.log")), [])
        self.run_suite(passes=False, only_new=False)
        self.assertEqual([log.read_text() for log in self.logs.rglob("*.log")], ["why"])


class Parts(unittest.TestCase):
    def test_each_test_is_in_one_part_even_if_it_was_not_listed(self):
        names = [f"Test{number}" for number in range(40)]
        for name in [*names, "FuzzUnlisted"]:
            flags = (flag.partition("=") for (flag,) in suite.divide(names, 3))
            self.assertEqual(sum(bool(re.search(pattern, name)) == (kind == "-run") for kind, _, pattern in flags), 1, name)


class Flags(unittest.TestCase):
    def test_no_flag_of_the_callers_can_shorten_a_test(self):
        self.assertEqual(suite.harmless("-short --run=X -buildvcs=false -exec=true -test.short -p=2"), "-buildvcs=false -p=2")
        self.assertEqual(suite.harmless("-short"), "-tags=")


class Signs(unittest.TestCase):
    def test_a_bug_in_go_shows_only_in_its_own_way(self):
        showing = [path for path in reproductions.find() if path.suffix == ".go" and reproductions.status(path) in ("open", "a limit")]
        for path in showing:
            self.assertTrue(reproductions.sign_of(path), f"{path} lacks its comment")
            self.assertEqual(reproductions.outcome(path, 1, "=== RUN   TestBug\npanic: nil map\n--- FAIL: TestBug"), "BROKE", path)
