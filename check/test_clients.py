"""A client must follow every job that it has seen, or the judge takes the last sighting for the job's fate."""

import unittest
from unittest.mock import Mock

from clients import Client, Shift
from history import OUTDATED
from upkeep import Operator


class ClientTest(unittest.TestCase):
    def test_a_job_is_followed_though_a_repeat_of_its_request_is_refused(self):
        job = {"id": "j", "state": "running"}
        accepted, refused = {"exit": 0, "got": [job], "error": ""}, {"exit": 1, "got": [], "error": OUTDATED}
        lab = Mock(serial=iter([1]), call=Mock(side_effect=[accepted, accepted, refused]))
        client = Client(lab, Mock(sites=["a"]), "test")
        client.draw.random = lambda: 0  # It first submits twice at once.
        self.assertEqual(client.submit({"query": "books"}), job)

    def test_only_the_checks_own_time_is_given_back_and_only_to_the_operator(self):
        clock = [60]
        lab = Mock(now=lambda: clock[0], record=lambda *_: {"ended": clock[0]})
        for renewed, ends in [(90, 130), (190, 190)]:
            shift, clock[0] = Shift(["a"]), 60
            shift.give_up = 90
            operator = Operator(lab, shift, Mock())
            with operator.own_time():
                clock[0], shift.give_up = 100, renewed
            self.assertEqual(operator.patience_ends(), ends)
            self.assertEqual(Client(lab, shift, "other").patience_ends(), renewed)
