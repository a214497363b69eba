"""A client must follow every job that it has seen, or the judge takes the last sighting for the job's fate."""

import unittest
from unittest.mock import Mock

from clients import Client, Shift
from history import OUTDATED


class ClientTest(unittest.TestCase):
    def test_a_job_is_followed_though_a_repeat_of_its_request_is_refused(self):
        job = {"id": "j", "state": "running"}
        accepted, refused = {"exit": 0, "got": [job], "error": ""}, {"exit": 1, "got": [], "error": OUTDATED}
        lab = Mock(serial=iter([1]), call=Mock(side_effect=[accepted, accepted, refused]))
        client = Client(lab, Mock(sites=["a"]), "test")
        client.draw.random = lambda: 0  # It first submits twice at once.
        self.assertEqual(client.submit({"query": "books"}), job)

    def test_only_the_checks_own_time_is_given_back(self):
        clock = [60]
        lab = Mock(now=lambda: clock[0], record=lambda *_: {"ended": clock[0]})
        for renewed, give_up in [(None, 130), (190, 190)]:
            shift, clock[0] = Shift(["a"]), 60
            shift.give_up = 90
            with shift.own_time(lab):
                clock[0] = 100
                self.assertFalse(shift.is_over(100))
                shift.give_up = renewed or shift.give_up
            self.assertFalse(shift.is_over(give_up))
            self.assertTrue(shift.is_over(give_up + 1))
