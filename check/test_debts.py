"""The check takes a waiting job's advice to forgo only if the site has really lost most disks of its log."""

import unittest
from types import SimpleNamespace

import debts

ADVICE = "at site c, the site has lost its record of its newest loads with its disks; load its recent files again"


class Advice(unittest.TestCase):
    def calls_after(self, advice, logs_lost):
        entries = [
            {"what": "lot", "site": "c", "lot": 1, "day": "d", "kind": "late"},
            {"what": "ship", "site": "c", "lot": 1, "exit": 0, "ended": 1, "sent": ["load", "pings", "lot1"]},
            {"what": "fault", "began": 2, "logs_lost": logs_lost},
        ]
        history = SimpleNamespace(entries=entries, all=lambda what, **wanted: [e for e in entries if e["what"] == what and wanted.items() <= e.items()])
        calls = []

        def ask(*args, **_):
            calls.append(args)
            return {"got": [{"name": name, "sites": [{"site": site}]} for name, site in [("pings", "a"), ("trips", "c"), ("other", "a")]] + [{"name": "made_in_sql"}]}

        debts.take_advice(SimpleNamespace(lab=SimpleNamespace(history=lambda: history), world=SimpleNamespace(sites=["c"]), ask=ask), advice)
        return [call for call in calls if call != ("tables",)]

    def test_a_lost_log_is_repaid_and_then_forgone(self):
        self.assertEqual(self.calls_after(ADVICE, ["c"]), [("load", "pings", "lot1"), ("forgo", "pings"), ("forgo", "trips")])

    def test_no_other_debt_is_forgone(self):
        self.assertEqual(self.calls_after(ADVICE, []), [])
        self.assertEqual(self.calls_after("at site c, this site passed over files as loaded while it was cut off", ["c"]), [])
