"""A slow test's outcome stands for just the code that it was played on, and playing again cannot clear a failure."""

import contextlib
import io
import re
import subprocess
import tempfile
import unittest
from pathlib import Path

import suite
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
