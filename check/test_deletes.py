"""The judges of deletes and of Postgres writes must pass sound histories, and fail each doctored one with the right check."""

import deletes
from history import OVERTAKEN, UNFOLLOWED, History
from test_writes import Record
from writes import ITEMS

BACK, LOST = "deleted_rows_stay_deleted", "only_deleted_rows_go"
ONCE, CAUSELESS = "changes_happen_once", "changes_fail_only_in_a_race"


def sql_of(number):
    return f"{UNFOLLOWED}{number} tickets"


class Deletes(Record):
    def send(self, number, kind, remainder=1):
        self.add("change", number=number, kind=kind, how="psql", remainder=remainder, sql=sql_of(number))

    def reply(self, number, error=""):
        self.add("postgres write", exit=int(bool(error)), error=error, ask={"number": number})

    def change(self, number, kind):
        self.send(number, kind)
        self.reply(number)

    def list_job(self, number, state="finished", job="j"):
        self.add("jobs", exit=0, got=[{"id": job, "sql": sql_of(number), "state": state, "reason": ""}])

    def read(self, *batches, items=ITEMS):
        rows = "".join(f"{number},{i % 2},{i}\n" for number in batches for i in range(items))
        self.add("read tickets", exit=0, file=self.receive(f"number,half,item\n{rows}"), ask={"how": "direct"})

    def test_sound_history(self):
        self.read()
        self.change(1, "insert")
        self.change(2, "insert")
        self.send(3, "delete")
        self.read(1, 2)
        self.read(2)
        self.reply(3)
        self.change(4, "truncate")
        self.send(7, "insert")
        self.reply(7, "connection lost")
        self.read()
        self.read(7)
        self.reply(7)
        self.expect()
        facts = {"deletes that surely took rows", "truncates that surely took rows", "Postgres writes that were resent"}
        self.assertLessEqual(facts, set(deletes.reached(History(self.entries))))

    def test_delete_of_nothing_proves_nothing(self):
        self.change(2, "insert")
        self.change(3, "delete")
        self.assertNotIn("deletes that surely took rows", list(deletes.reached(History(self.entries))))

    def test_lost_delete(self):
        self.change(1, "insert")
        self.change(2, "delete")
        self.read(1)
        self.expect(BACK)

    def test_lost_truncate_that_only_a_listing_confirms(self):
        self.change(2, "insert")
        self.send(3, "truncate")
        self.list_job(3)
        self.read(2)
        self.expect(BACK)

    def test_rows_that_come_back(self):
        self.change(1, "insert")
        self.send(2, "delete")
        self.read()
        self.read(1)
        self.expect(BACK)

    def test_lost_insert(self):
        self.change(1, "insert")
        self.read()
        self.expect(LOST)

    def test_delete_that_takes_other_rows(self):
        self.change(2, "insert")
        self.change(3, "delete")
        self.read()
        self.expect(LOST)

    def test_resent_truncate_that_runs_again(self):
        self.change(1, "truncate")
        self.change(2, "insert")
        self.reply(1)
        self.read()
        self.expect(LOST)

    def test_insert_beside_a_truncate_may_go_or_stay(self):
        self.send(1, "truncate")
        self.change(2, "insert")
        self.change(3, "insert")
        self.reply(1)
        self.read(3)
        self.expect()

    def test_half_a_truncate(self):
        self.change(1, "insert")
        self.change(2, "insert")
        self.send(3, "truncate")
        self.read(2)
        self.expect(LOST)

    def test_failed_delete_that_takes_effect(self):
        self.change(1, "insert")
        self.send(2, "delete")
        self.change(3, "insert")
        self.reply(2, f"job j is failed: {OVERTAKEN}")
        self.read(1, 3)
        self.expect()
        self.read(3)
        self.expect(LOST)

    def test_resent_insert_that_is_doubled(self):
        self.change(1, "insert")
        self.read(1, 1)
        self.expect(ONCE)

    def test_part_of_a_batch(self):
        self.change(1, "insert")
        self.read(1, items=ITEMS - 1)
        self.expect(ONCE)

    def test_rows_that_nobody_sent(self):
        self.read(1)
        self.expect(ONCE)

    def test_resend_that_makes_a_second_job(self):
        self.change(1, "truncate")
        self.list_job(1)
        self.list_job(1, job="other")
        self.expect(ONCE)

    def test_write_that_is_cancelled_with_its_connection(self):
        self.send(1, "insert")
        self.list_job(1, "cancelled")
        self.expect(CAUSELESS)
        self.reply(1)
        self.expect(CAUSELESS, ONCE)

    def test_conflict_with_nobody(self):
        self.change(1, "insert")
        self.send(2, "delete")
        self.reply(2, f"job j is failed: {OVERTAKEN}")
        self.expect(CAUSELESS)
