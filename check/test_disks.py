"""The excuse for copies that no manifest named must not reach a copy that was dropped."""

import unittest

import disks


class Downloads:
    def __init__(self, *holders):
        parts = [[{"file": {"hash": "p"}, "sites": list(sites)}] for sites in holders]
        self.gets = [{"got": [{"job": {"attempt": "j"}, "parts": listed}]} for listed in parts]

    def all(self, *_, **__):
        return self.gets


class NeverNamed(unittest.TestCase):
    def test_a_dropped_copy_has_no_excuse(self):
        census = {f"{site}/0": ["j/p"] for site in "abcd"}
        self.assertEqual(disks.never_named(Downloads("ab", "ac"), census), {("j/p", "d")})
