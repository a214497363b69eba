"""The judge must pass a sound history, and fail each doctored one with the right check."""

import shutil
import tempfile
import unittest
from pathlib import Path

import duckdb

from answers import STEADY, Oracle, sql_of
from history import History
from judge import judge
from lab import POLICY, sha256
from world import World

ROLLUP = {"query": "rollup", "salt": 1}
RIGHT = sql_of(ROLLUP)


class Doctored(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        cls.folder = Path(tempfile.mkdtemp())
        cls.addClassCleanup(shutil.rmtree, cls.folder)
        (cls.folder / "received").mkdir()
        cls.world = World(1, cls.folder / "world")
        cls.world.write()
        for lot in (1, 2):
            cls.world.write_lot("feed", f"batch={lot}", lot)
            cls.world.write_lot("days", "day=1", lot)
        cls.oracle = Oracle(cls.folder)

    def setUp(self):
        self.entries, self.db = [], duckdb.connect(config={"threads": 1})
        self.add("start", sites={"a": 1, "b": 1, "c": 2}, policy=POLICY)
        for table in ("trips", "trucks", "tolls"):
            self.db.execute(f"CREATE VIEW {table} AS FROM '{self.folder}/world/data/*/{table}/*.parquet'")
        for table in ("feed", "days"):
            self.db.execute(f"CREATE VIEW {table} AS FROM '{self.folder}/world/lots/{table}/*/*/*.parquet'")

    def add(self, what, *sent, **fields):
        now = len(self.entries)
        self.entries.append({"what": what, "began": now, "ended": now + 0.5, "sent": [what, *sent], **fields})

    def call(self, what, *sent, exit=0, got=(), **notes):
        self.add(what, *sent, exit=exit, got=list(got), error="", **notes)

    def job(self, state, id="j", attempt=1, reason=""):
        same = {"name": "n", "rows": 0, "bytes": 0}
        return {"id": id, "request_id": id, "state": state, "attempt": attempt, "reason": reason, **same}

    def submit(self, ask=ROLLUP, id="j"):
        self.call("submit", got=[self.job("running", id)], ask=ask, request=id)

    def get(self, sql=RIGHT, id="j", by=None, attempt=1):
        path = self.folder / "part.parquet"
        self.db.execute(f"COPY ({sql}) TO '{path}'")
        name = sha256(path)
        path.rename(self.folder / "received" / name)
        parts = [{"file": {"hash": name}, "sites": ["a", "b"]}]
        self.call("get", by or id, got=[{"job": self.job("finished", id, attempt), "parts": parts}], files=[name])
        return name

    def lose_site(self):
        self.add("fault", kind="wipe site", nodes=["a/0"], last=True, spoilt={})

    def expect(self, *checks):
        self.assertEqual({check for check, _ in judge(History(self.entries), self.oracle)}, set(checks))

    def test_sound_history(self):
        self.submit()
        self.call("cancel", "j", got=[{"job": self.job("cancelled")}])
        self.call("get", "j", exit=3, files=[])
        self.call("retry", "j", exit=5)
        part = self.get(attempt=2)
        self.add("disks", when="success", job="j", disks={"a/0": [f"j/{part}"], "b/0": [f"j/{part}"]})
        self.lose_site()
        self.call("get", "j", exit=5, files=[])
        self.entries.append(self.entries[5] | {"began": 20, "ended": 21})
        self.expect()

    def test_every_query_takes_a_right_answer_and_no_doubled_or_lost_row(self):
        for query in STEADY.keys() - {"empty"}:
            ask = {"query": query, "salt": 2}
            self.db.execute(f"CREATE OR REPLACE TABLE answer AS {sql_of(ask)}")
            for sql, right in [("", True), ("UNION ALL (FROM answer LIMIT 1)", False), ("OFFSET 1", False)]:
                with self.subTest(query=query, sql=sql):
                    wrongs = self.oracle.wrongs(ask, [self.get(f"FROM answer {sql}")])
                    self.assertEqual(not wrongs, right, wrongs)

    def test_doubled_row(self):
        self.submit()
        self.get(f"{sql_of(ROLLUP)} UNION ALL ({sql_of(ROLLUP)} LIMIT 1)")
        self.expect("right_answers")

    def test_a_sites_rows_missing(self):
        self.submit()
        self.db.execute(
            f"CREATE OR REPLACE VIEW trips AS FROM '{self.folder}/world/data/{self.world.holders[0]}/trips/*.parquet'"
        )
        self.get()
        self.expect("right_answers")

    def test_rows_out_of_order(self):
        self.submit(ask := {"query": "sort", "salt": 1})
        self.get(sql_of(ask) + " DESC")
        self.expect("right_answers")

    def load(self, table, lot, site="a"):
        self.call("load", table, site=site, lot=lot, partition="day=1" if table == "days" else f"batch={lot}")

    def read_feed(self, where):
        self.submit(ask := {"query": "feed"})
        self.get(sql_of(ask).replace("GROUP", f"WHERE {where} GROUP"))

    def test_half_a_load(self):
        self.load("feed", 1)
        self.read_feed("lot = 1 AND units < 500")
        self.expect("right_answers")

    def test_acknowledged_load_missed(self):
        self.load("feed", 1)
        self.load("feed", 2)
        self.read_feed("lot = 1")
        self.expect("pinned_input")

    def test_dropped_partition_read(self):
        self.load("feed", 1)
        self.call("drop", "--table", partition="batch=1")
        self.read_feed("lot = 1")
        self.expect("pinned_input")

    def test_finished_before_a_seal(self):
        self.call("declare", "days", "--sites", "a,b")
        self.load("days", 1)
        self.call("seal", site="a", partition="day=1")
        self.submit(ask := {"query": "day", "day": 1})
        self.get(sql_of(ask).replace("GROUP", "AND lot = 1 GROUP"))
        self.load("days", 2, site="b")
        self.call("seal", site="b", partition="day=1")
        self.expect("seals", "right_answers")

    def test_failed_without_cause(self):
        self.submit()
        self.call("wait", "j", exit=1, got=[self.job("failed", reason="a node died")])
        self.expect("failures_have_cause")

    def test_finished_is_not_final(self):
        self.submit()
        self.get()
        self.call("cancel", "j", exit=5)
        self.call("retry", "j", exit=5)
        self.call("wait", "j", exit=4, got=[self.job("cancelled", attempt=2)])
        self.expect("finished_is_final")

    def test_output_after_cancel(self):
        self.submit()
        self.call("cancel", "j", got=[{"job": self.job("cancelled")}])
        self.get()
        self.expect("cancel_hides_output")

    def test_failed_download_leaves_files(self):
        self.call("get", "j", exit=5, files=["f"])
        self.expect("whole_downloads")

    def test_name_gives_replaced_output(self):
        for id in ("old", "new"):
            self.submit(id=id)
            self.call("wait", id, got=[self.job("finished", id)])
        self.get(id="old", by="n")
        self.expect("names_and_drops")

    def test_name_goes_back_and_forth(self):
        self.call("submit", exit=5, ask=ROLLUP, request="k")
        self.submit(id="j")
        for id in ("j", "k"):
            self.get(id=id, by="n")
        self.expect()
        self.get(id="j", by="n")
        self.expect("names_and_drops")

    def test_output_after_drop(self):
        self.submit()
        self.call("drop", "j")
        self.get()
        self.expect("names_and_drops")

    def test_job_forgotten(self):
        self.submit()
        self.get()
        self.call("jobs")
        self.expect("nothing_is_forgotten")

    def test_request_makes_two_jobs(self):
        self.submit()
        self.get()
        self.call("jobs", got=[self.job("finished"), self.job("finished") | {"id": "twin"}])
        self.expect("one_job_a_request")

    def test_success_with_one_site(self):
        self.submit()
        part = self.get()
        self.add("disks", when="success", job="j", disks={"c/0": [f"j/{part}"], "c/1": [f"j/{part}"]})
        self.expect("two_sites_at_success")

    def test_unreadable_after_a_sites_loss(self):
        self.submit()
        self.get()
        self.lose_site()
        self.call("get", "j", exit=5, files=[])
        self.expect("survives_a_site")

    def test_job_never_ends(self):
        self.submit()
        self.expect("work_goes_on")

    def test_input_not_copied_again(self):
        self.add("disks", when="healed", disks={"c/0": ["load-1/f"], "c/1": []})
        self.expect("repair_and_cleanup")

    def test_file_left_behind(self):
        self.add("disks", when="all dropped", disks={"c/0": ["job-1/f"]})
        self.expect("repair_and_cleanup")
