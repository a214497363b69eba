"""The judges of concurrent writers must pass sound histories, and fail each doctored one with the right check."""

import tempfile
import unittest
from pathlib import Path

from answers import Oracle
from history import COMPACT, OVERTAKEN, UNFOLLOWED, History
from judge import judge
from lab import POLICY
from writes import BOOKS, ITEMS, TABLE

LOST, DOUBLED, UNDONE = "no_write_is_lost", "no_write_is_doubled", "failed_writes_change_nothing"
MIXED, CAUSELESS = "readers_see_one_version", "writes_fail_only_in_a_race"


class Record(unittest.TestCase):
    def setUp(self):
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        (self.folder / "received").mkdir()
        self.entries = []
        self.add("start", sites={"a": 1, "b": 1, "c": 2}, policy=POLICY)

    def add(self, what, **fields):
        self.entries.append({"what": what, "began": len(self.entries), "ended": len(self.entries) + 0.5, **fields})

    def receive(self, text):
        name = f"{len(self.entries)}.csv"
        (self.folder / "received" / name).write_text(text)
        return name

    def expect(self, *checks):
        self.assertEqual({check for check, _ in judge(History(self.entries), Oracle(self.folder))}, set(checks))


class Doctored(Record):
    def send(self, number, kind, book, **notes):
        self.add("statement", number=number, kind=kind, book=book, request=f"w{number}", **notes)

    def reply(self, number, state="finished", verb="wait", **fields):
        job = {"id": f"j{number}", "request_id": f"w{number}", "table": TABLE, "state": state, "reason": ""} | fields
        self.add("write", sent=[verb], exit=0, got=[job], request=f"w{number}")

    def write(self, number, kind, book):
        self.send(number, kind, book)
        self.reply(number)

    def read(self, without=0, ask=None, **books):
        """Each book is given as its trails, with commas between. The last row may be left out."""
        books = dict.fromkeys(BOOKS, "0") | books
        rows = [
            f"{book},{i % 2},{i},{trail}"
            for book in books
            for trail in books[book].split(",")
            if trail
            for i in range(ITEMS)
        ]
        name = self.receive("\n".join(["book,half,item,trail", *rows[: len(rows) - without]]))
        self.add("read writes", exit=0, file=name, ask=ask or {"how": "direct"})

    def test_sound_history(self):
        self.write(1, "insert", "log")
        self.send(2, "update", "chain")
        self.send(3, "insert", "chain")
        self.send(4, "update", "chain")
        self.read(log="0,1", chain="0 4")
        self.read(log="0,1", chain="0 4 2,3 2")
        self.write(5, "overwrite", "slot")
        self.send(6, "insert", "log")  # It is never answered.
        self.read(log="0,1", chain="0 4 2,3 2", slot="5")
        self.read(log="0,1,6", chain="0 4 2,3 2", slot="5")
        self.expect()

    def test_an_insert_may_be_overtaken_only_as_a_retry_and_by_a_later_update(self):
        def update_first():
            self.send(2, "update", "chain")
            self.reply(2, "running")

        for case, before, rival, verb, *checks in [
            ["sound", None, ("update", "chain"), "retry"],
            ["not retried", None, ("update", "chain"), "wait", CAUSELESS],
            ["by an insert", None, ("insert", "chain"), "retry", CAUSELESS],
            ["in another book", None, ("update", "night"), "retry", CAUSELESS],
            ["by an earlier update", update_first, None, "retry", CAUSELESS],
        ]:
            with self.subTest(case):
                del self.entries[1:]
                if before:
                    before()
                self.send(1, "insert", "chain")
                if rival:
                    self.send(2, *rival)
                self.reply(2)
                self.reply(1, "waiting", verb)
                self.reply(1, "failed", reason=OVERTAKEN)
                self.expect(*checks)

    def test_lost_insert(self):
        self.write(1, "insert", "log")
        self.read()
        self.expect(LOST)

    def test_insert_that_is_read_and_then_lost(self):
        self.send(1, "insert", "log")
        self.read(log="0,1")
        self.read()
        self.expect(LOST)

    def test_insert_that_a_concurrent_update_writes_over(self):
        self.send(1, "update", "chain")
        self.write(2, "insert", "chain")
        self.reply(1)
        self.read(chain="0 1")
        self.expect(LOST)

    def test_lost_partitions(self):
        self.read(slot="")
        self.expect(LOST)

    def test_lost_update(self):
        self.send(1, "update", "chain")
        self.write(2, "update", "chain")
        self.reply(1)
        self.read(chain="0 1")
        self.expect(LOST)

    def test_update_that_misses_earlier_rows(self):
        self.write(1, "insert", "chain")
        self.write(2, "update", "chain")
        self.read(chain="0 2,1")
        self.expect(LOST)

    def test_lost_overwrite(self):
        self.write(1, "overwrite", "slot")
        self.write(2, "overwrite", "slot")
        self.read(slot="1")
        self.expect(LOST)

    def test_concurrent_overwrites_may_come_in_either_order_but_not_come_back(self):
        self.send(1, "overwrite", "slot")
        self.send(2, "overwrite", "slot")
        self.read(slot="2")
        self.read(slot="1")
        self.expect()
        self.read(slot="2")
        self.expect(LOST)

    def test_doubled_insert(self):
        self.write(1, "insert", "log")
        self.read(log="0,1,1")
        self.expect(DOUBLED)

    def test_insert_that_is_doubled_after_an_update(self):
        self.send(1, "insert", "chain")
        self.write(2, "update", "chain")
        self.read(chain="0 2,1 2,1")
        self.expect(DOUBLED)

    def test_doubled_update(self):
        self.write(1, "update", "chain")
        self.read(chain="0 1 1")
        self.expect(DOUBLED)

    def test_repeat_that_makes_a_second_job(self):
        self.write(1, "overwrite", "slot")
        self.reply(1, id="other")
        self.expect(DOUBLED)

    def test_cancelled_insert_that_takes_effect(self):
        self.send(1, "insert", "log")
        self.reply(1, "cancelled", "cancel")
        self.read()
        self.expect()
        self.read(log="0,1")
        self.reply(1, "running", "retry")  # It comes too late to explain that.
        self.expect(UNDONE)

    def test_retried_insert_may_take_effect(self):
        self.send(1, "insert", "log")
        self.reply(1, "cancelled", "cancel")
        self.reply(1, "running", "retry")
        self.read(log="0,1")
        self.expect()

    def test_failed_update_that_takes_effect(self):
        self.send(1, "update", "chain")
        self.write(2, "update", "chain")
        self.reply(1, "failed", reason=OVERTAKEN)
        self.read(chain="0 2")
        self.expect()
        self.read(chain="0 2 1")
        self.expect(UNDONE)

    def test_rows_that_nobody_wrote(self):
        self.read(log="0,9")
        self.expect(UNDONE)

    def test_part_of_a_statement(self):
        self.read(without=1)
        self.expect(MIXED)

    def test_update_of_only_the_newer_rows(self):
        self.send(1, "insert", "chain")
        self.send(2, "update", "chain")
        self.read(chain="0,1 2")
        self.expect(LOST)

    def test_rows_with_updates_in_two_orders(self):
        for number, kind in enumerate(["insert", "update", "update"], 1):
            self.send(number, kind, "chain")
        self.read(chain="0 2 3,1 3 2")
        self.expect(MIXED)

    def test_old_rows_beside_those_of_an_overwrite(self):
        self.send(1, "overwrite", "slot")
        self.read(slot="0,1")
        self.expect(MIXED)

    def test_two_readers_who_see_two_orders(self):
        self.send(1, "insert", "log")
        self.send(2, "insert", "chain")
        self.read(log="0,1")
        self.read(chain="0,2")
        self.entries[-1]["began"] = self.entries[-2]["began"]
        self.expect(MIXED)

    def test_folder_out_of_order(self):
        self.send(1, "insert", "night")
        self.send(2, "update", "night", after="w1")
        self.read(night="0 2,1")
        self.expect(LOST)

    def test_report_that_runs_before_its_folders_statement(self):
        self.send(1, "update", "night")
        self.read(ask={"how": "report", "after": "w1"})
        self.expect(LOST)

    def test_insert_may_not_lose_a_race(self):
        self.send(1, "insert", "chain")
        self.write(2, "update", "chain")
        self.reply(1, "failed", reason=OVERTAKEN)
        self.expect(CAUSELESS)

    def test_update_may_not_fail_for_an_earlier_write_or_another_partition(self):
        self.write(1, "update", "chain")
        self.send(2, "update", "chain")
        self.write(3, "insert", "log")
        self.reply(2, "failed", reason=OVERTAKEN)
        self.expect(CAUSELESS)

    def test_compaction_may_give_way_and_no_reader_may_fail(self):
        job = {"id": "c", "request_id": "c", "attempt": 1, "reason": ""}
        self.add("jobs", exit=0, got=[job | {"statement": COMPACT, "table": TABLE, "state": "cancelled"}])
        self.expect()
        self.add("jobs", exit=0, got=[job | {"sql": f"{UNFOLLOWED}FROM {TABLE}", "state": "failed"}])
        self.expect(CAUSELESS)
