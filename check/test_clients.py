"""A client must follow every job that it has seen, or the judge takes the last sighting for the job's fate."""

import unittest
from unittest.mock import Mock

from clients import Client
from history import OUTDATED


class ClientTest(unittest.TestCase):
    def test_a_job_is_followed_though_a_repeat_of_its_request_is_refused(self):
        job = {"id": "j", "state": "running"}
        accepted, refused = {"exit": 0, "got": [job], "error": ""}, {"exit": 1, "got": [], "error": OUTDATED}
        lab = Mock(serial=iter([1]), call=Mock(side_effect=[accepted, accepted, refused]))
        client = Client(lab, Mock(sites=["a"]), "test")
        client.draw.random = lambda: 0  # It first submits twice at once.
        self.assertEqual(client.submit({"query": "books"}), job)
