"""A client must follow every job that it has seen, or the judge takes the last sighting for the job's fate."""

import tempfile
import unittest
from pathlib import Path
from unittest.mock import Mock

from clients import Client, Shift
from history import OUTDATED
from joiners import Joiner
from mishaps import Haul
from steward import Lot, Refused, Till
from upkeep import Operator


class ClientTest(unittest.TestCase):
    def test_a_job_is_followed_though_a_repeat_of_its_request_is_refused(self):
        job = {"id": "j", "state": "running"}
        accepted, refused = {"exit": 0, "got": [job], "error": ""}, {"exit": 1, "got": [], "error": OUTDATED}
        lab = Mock(serial=iter([1]), call=Mock(side_effect=[accepted, accepted, refused]))
        client = Client(lab, Mock(sites=["a"]), "test")
        client.draw.random = lambda: 0  # It first submits twice at once.
        self.assertEqual(client.submit({"query": "books"}), job)

    def test_a_client_that_awaits_a_pin_settles_late_searches_as_one_that_awaits_the_end_does(self):
        waiting, running = [{"got": [{"job": {"state": state}}]} for state in ("waiting", "running")]
        client = Client(Mock(now=lambda: 0, call=Mock(side_effect=[waiting, running])), Shift(["a"]), "test")
        client.settle_late_searches = Mock()
        client.await_pin({"id": "j"})
        client.settle_late_searches.assert_any_call(waiting)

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

    def test_a_revert_leaves_an_inherited_load_alone_and_its_own_must_succeed(self):
        loads = [
            {"id": "old", "replaced_by": "new", "origin": ""},
            {"id": "inherited", "replaced_by": "", "origin": "b"},
            {"id": "new", "replaced_by": "", "origin": ""},
        ]
        client = Mock(lab=Mock(serial=iter(range(9))), draw=Mock(random=lambda: 1))
        till = Till(client)
        till.old, till.lots = [], [Lot(1, "a", "shelf=0", {})]
        client.ask.side_effect = [{"got": loads}, {"exit": 3, "error": "refused"}]
        self.assertRaises(Refused, till.revert)
        self.assertEqual(client.ask.call_args.args, ("revert", till.name, "new"))
        self.assertEqual(client.ask.call_args.kwargs["what"], "till change")  # The judge fails its refusal.

    def test_a_spoilt_load_is_forgone_and_made_again_only_if_a_try_broke_off(self):
        broken, spoilt = {"exit": 5, "error": ""}, {"exit": 1, "error": "row.csv: line 2"}
        for replies, verbs in [
            ([spoilt], ["load"]),
            ([broken, spoilt, {"exit": 0}, spoilt], ["load", "load", "forgo", "load"]),
        ]:
            with tempfile.TemporaryDirectory() as folder, tempfile.TemporaryDirectory() as lot:
                world = Mock(folder=Path(folder), sites=["a"], write_lot=Mock(return_value=lot))
                lab = Mock(serial=iter([1]), now=lambda: 0, world=world, call=Mock(side_effect=replies))
                self.assertIs(Haul(Client(lab, Shift(["a"]), 7), "a", "2022-01-03").fail("row.csv"), spoilt)
            self.assertEqual([call.args[1] for call in lab.call.call_args_list], verbs)
            self.assertEqual({call.args[-2:] for call in lab.call.call_args_list}, {("--loader", "haul-7")})

    def test_a_file_with_two_names_is_corrupted_once(self):
        with tempfile.TemporaryDirectory() as folder:
            kept, scratch, other = paths = [Path(folder, name) for name in ("kept", "scratch", "other")]
            for path in (kept, other):
                path.write_bytes(b"\0\0\0")
            scratch.hardlink_to(kept)
            Joiner.suffer(Mock(lab=Mock(stored=lambda *_: paths)), "corrupt", None)
            self.assertEqual([path.read_bytes() for path in paths], 3 * [b"\0\xff\0"])
