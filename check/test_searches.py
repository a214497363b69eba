"""A client may settle a search that was recorded late, and must leave every other debt to stall the seed."""

import unittest
from unittest.mock import Mock

from clients import Client, Shift
from history import History

PATH = "/in/7/a"
OWES = f"loader vm owes 1 unsearched path of batch=1, {PATH};"
ADVICE = (
    f"at site a, {OWES} repeat that `braid load` until it succeeds, as that loader (see $BRAID_LOADER); "
    "if the job still waits, or to do without its files, run `braid forgo feed batch=1 batch=2 --loader vm` there; "
)
LOAD, FORGO = ["load", "feed", PATH], ["forgo", "feed", "batch=1", "--loader", "vm"]
FAULT = {"what": "fault", "began": 99, "ended": 100, "seconds": 5}


def load(at, code, **fields):
    call = {"what": "load", "site": "a", "sent": LOAD, "lot": 1, "partition": "batch=1", "got": []}
    return call | {"began": at, "ended": at + 1, "exit": code} | fields


def status(at, remedy=ADVICE):
    return {"what": "status", "began": at, "ended": at + 0.5, "exit": 0, "got": [{"remedy": remedy}]}


def settle(entries, last=None, lasting=(), replies=(0, 0), name=7):
    """Gives the commands that a client sends on seeing a status."""
    last = last or status(200)
    history = History([{"what": "start"}, *entries, last])
    call = Mock(side_effect=[{"exit": code} for code in replies])
    lab = Mock(history=lambda: history, call=call, now=lambda: 0, world=Mock(sites=["a"], lasting=lasting))
    Client(lab, Shift(["a"]), name).settle_late_searches(last)
    return [list(sent.args[1:]) for sent in call.call_args_list]


class LateSearchTest(unittest.TestCase):
    LATE = (FAULT, load(100, None), load(102, 0))

    def test_rows_that_stay_are_loaded_again_until_that_succeeds_or_is_refused(self):
        self.assertEqual(settle(self.LATE, lasting={1}), [LOAD])
        self.assertEqual(settle(self.LATE, lasting={1}, replies=[5, 0]), [LOAD, LOAD])
        self.assertEqual(settle(self.LATE, lasting={1}, replies=[3, 0]), [LOAD, FORGO])

    def test_only_the_named_partition_is_forgone(self):
        self.assertEqual(settle(self.LATE), [FORGO])

    def test_only_its_owner_settles_a_haul_and_by_loading(self):
        hauls = [FAULT, load(100, None, what="haul"), load(102, 0, what="haul")]
        self.assertEqual(settle(hauls), [LOAD])
        self.assertEqual(settle(hauls, name=8), [])

    def test_a_second_broken_try_excuses_one_repeat_that_knew_of_the_debt(self):
        entries = [FAULT, load(99, None), load(100, None), status(101), load(102, 0)]
        self.assertEqual(settle(entries), [FORGO])
        self.assertEqual(settle([*entries, load(104, 0)]), [])

    def test_a_debt_without_that_excuse_is_left(self):
        for why, entries, last in [
            ("no repeat", [FAULT, load(100, None)], None),
            ("the last try broke off", [FAULT, load(100, 0), load(102, None)], None),
            ("no try broke off", [FAULT, load(100, 0), load(102, 0)], None),
            ("the broken try was of another lot", [FAULT, load(100, None, lot=2), load(102, 0)], None),
            ("no fault", [load(100.1, None), load(102.7, 0)], None),
            ("the fault was long over", [FAULT, load(100, None), load(120, 0), load(122, 0)], None),
            ("it was shown before the repeat", [FAULT, load(100, None), status(101), load(102, 0)], None),
            ("the repeat told of it", [FAULT, load(100, None), load(102, 0, got=[{"notes": [OWES]}])], None),
            ("one more run has not paid", [*self.LATE, status(103), load(104, 0)], None),
            ("the status is older than the repeat", self.LATE, status(102.2)),
            ("more paths than tries", self.LATE, status(200, ADVICE.replace("1 unsearched path", "2 unsearched paths"))),
            ("files are owed too", self.LATE, status(200, ADVICE.replace("owes", "owes 2 files and"))),
        ]:
            for lasting in ({1}, set()):
                with self.subTest(why, lasting=lasting):
                    self.assertEqual(settle(entries, last, lasting), [])
