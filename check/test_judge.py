"""The judge must pass a sound history, and fail each doctored one with the right check."""

import itertools
import shutil
import subprocess
import tempfile
import unittest
from pathlib import Path

import duckdb

from answers import BAD, HEAVY, MODEL, NAMINGS, STEADY, Oracle, job_of, sql_of
from history import EXPIRED, FOUND_PARTIAL, NO_TABLE, OUTDATED, OVERTAKEN, REMOVED, UNANSWERED, History
from judge import EXITS, judge, outputs
from lab import POLICY, sha256
from reach import reached
from world import World

ROLLUP = {"query": "rollup", "salt": 1}
WINDOW = {"query": "meters", "first": "2010-01-01", "last": "2010-01-04"}
RIGHT = sql_of(ROLLUP)


class Doctored(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        cls.folder = Path(tempfile.mkdtemp())
        cls.addClassCleanup(shutil.rmtree, cls.folder)
        (cls.folder / "received").mkdir()
        cls.world = World(1, cls.folder / "world")
        cls.world.write()
        for lot, day in [(1, 1), (2, 1), (3, 2), (4, 2)]:
            cls.world.write_lot("daily", f"day=2024-01-0{day}", lot)
            cls.world.write_book(lot)
            cls.world.write_meters("day=2010-01-01", lot)
            cls.world.write_lot("cargo", "day=2024-01-01", lot)
            cls.world.write_lot("stock", "shelf=1", lot)
            cls.world.write_lot("lake", "all", lot)
            cls.world.write_lot("till", "all", lot)
            cls.world.write_lot("aging", f"day=2024-01-0{lot}", lot)
        for lot in (1, 2):
            cls.world.write_lot("feed", f"batch={lot}", lot)
            cls.world.write_lot("days", "day=1", lot)
            cls.world.write_lot("rates", "all", lot)
            cls.world.write_file(lot, cls.folder / "gate.csv")
        cls.oracle = Oracle(cls.folder)

    def setUp(self):
        self.entries, self.db = [], duckdb.connect(config={"threads": 1})
        self.names, self.miscount = {}, 0
        self.add("start", sites={"a": 1, "b": 1, "c": 2}, policy=POLICY)
        for table in ("trips", "trucks", "tolls", "scans"):
            self.db.execute(f"CREATE VIEW {table} AS FROM '{self.folder}/world/data/*/{table}/*.parquet'")
        for table in ("feed", "days", "rates", "gates", "books", "daily", "aging", "lake", "cargo", "stock", "till"):
            self.db.execute(f"CREATE VIEW {table} AS FROM '{self.folder}/world/lots/{table}/*/*/*.parquet'")
        self.db.execute(f"CREATE VIEW meters AS FROM '{self.folder}/world/lots/meters/*/*/*.parquet'")

    def add(self, what, *sent, **fields):
        now = len(self.entries)
        self.entries.append({"what": what, "began": now, "ended": now + 0.5, "sent": [what, *sent], **fields})

    def call(self, what, *sent, exit=0, got=(), error="", **notes):
        self.add(what, *sent, exit=exit, got=list(got), error=error, **notes)

    def job(self, state, id="j", attempt=1, reason=""):
        same = {"name": self.names.get(id, "n"), "rows": 0, "bytes": 0, "driver": "a", "partial": [], "warnings": []}
        same["priority"] = 0
        return {"id": id, "request_id": id, "state": state, "attempt": attempt, "reason": reason, **same}

    def submit(self, ask=ROLLUP, id="j"):
        self.call("submit", got=[self.job("running", id)], ask=ask, request=id)

    def get(self, sql=RIGHT, id="j", by=None, attempt=1):
        path = self.folder / "part.parquet"
        rows = self.db.sql(sql)
        sums = [column for column, kind in zip(rows.columns, rows.types) if str(kind) == "HUGEINT"]
        casts = ", ".join(f"{column}::DECIMAL(38, 0) AS {column}" for column in sums)
        self.db.execute(f"COPY (SELECT * {f'REPLACE ({casts})' * bool(sums)} FROM ({sql})) TO '{path}'")
        name = sha256(path)
        path.rename(self.folder / "received" / name)
        parts = [{"file": {"hash": name}, "sites": ["a", "b"]}]
        self.call("get", by or id, got=[{"job": self.job("finished", id, attempt), "parts": parts}], files=[name])
        return name

    def lose_site(self):
        self.add("fault", kind="wipe site", nodes=["a/0"], last=True, spoilt={})

    def expect(self, *checks):
        """Each job's count of rows is made that of its download."""
        history = History(self.entries)
        for job, files in {job.id: (job, files) for job, files in reversed(outputs(history))}.values():
            for seen in job.sightings:
                seen["rows"] += self.oracle.count(files) + self.miscount
        self.assertEqual({check for check, _ in judge(history, self.oracle)}, set(checks))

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
        for query in (STEADY | HEAVY).keys() - {"empty"}:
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

    def read_feed(self, where, table="feed"):
        self.submit({"query": table})
        self.get_lots(where, table)

    def get_lots(self, where, table):
        self.get(sql_of({"query": table}).replace("GROUP", f"WHERE {where} GROUP"))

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

    def replace_rates(self):
        self.call("drop", "--table", lot=1)
        self.load("rates", 2)

    def test_small_table_as_an_earlier_job_had_it(self):
        self.load("rates", 1)
        self.replace_rates()
        self.read_feed("lot = 1", "rates")
        self.expect("pinned_input")

    def test_small_table_replaced_under_a_job(self):
        self.load("rates", 1)
        self.submit({"query": "rates"})
        self.replace_rates()
        for where, *checks in [
            ["lot = 1"],
            ["lot = 2", "pinned_input"],
            ["lot = 1 + id % 2", "pinned_input", "right_answers"],
        ]:
            self.get_lots(where, "rates")
            self.expect(*checks)
            self.entries.pop()

    def window(self, lots, more=""):
        return sql_of(WINDOW).replace("FROM meters", f"FROM (FROM meters WHERE lot IN {lots} {more})")

    def test_a_window_has_each_sites_current_lots_once(self):
        for lots in ([1], [2], [2, 3]):
            self.call("meter", site="a", partition="day=2010-01-01", lot=lots[-1], lots=lots)
        self.call("submit", got=[self.job("waiting")], ask=WINDOW, request="j")
        self.call("meter", site="b", partition="day=2010-01-01", lot=4, lots=[4])
        for case, sql, *checks in [
            ["sound", self.window([2, 3, 4])],
            ["replaced rows", self.window([1, 4]), "windows_are_current"],
            ["old rows beside new", self.window([1, 2, 3, 4]), "windows_are_current"],
            ["no late load", self.window([2, 4]), "windows_are_current"],
            ["no late site", self.window([2, 3]), "windows_are_current"],
            ["a lot twice", self.window([2, 3, 4], "UNION ALL FROM meters WHERE lot = 2"), "right_answers"],
            ["a lost range", self.window([2, 3, 4], "AND (lot <> 2 OR meter > 9000)"), "right_answers"],
        ]:
            with self.subTest(case):
                self.get(sql)
                self.expect(*checks)
            self.entries.pop()

    def test_a_direct_read_gives_all_of_the_newest_output(self):
        self.submit(WINDOW)
        self.get(right := self.window([2]))
        wrong = "direct_reads_are_whole"
        for sql, *checks in [[right], [f"{right} LIMIT 1000", wrong], [self.window([1]), wrong]]:
            self.db.execute(f"COPY ({sql}) TO '{self.folder}/received/rows.csv'")
            self.call("direct read", ask={"job": "j"}, file="rows.csv")
            self.expect(*checks)
            self.entries.pop()

    def test_attached_file_as_it_once_was(self):
        self.add("file", name="f.csv", lot=1, old=None)
        self.add("file", name="f.csv", lot=2, old=1)
        self.read_feed("lot = 1", "gates")
        self.expect("pinned_input")

    def test_both_versions_of_an_attached_file(self):
        self.add("file", name="f.csv", lot=1, old=None)
        self.call("submit", got=[self.job("waiting")], ask={"query": "gates"}, request="j")
        self.add("file", name="f.csv", lot=2, old=1)
        for where, *checks in [["lot = 1"], ["lot = 2"], ["true", "pinned_input"]]:
            self.get_lots(where, "gates")
            self.expect(*checks)
            self.entries.pop()

    def test_failure_blames_an_attached_file_that_stood_still(self):
        self.add("file", name="f.parquet", lot=1, old=None)
        self.submit({"query": "gates"})
        self.call("wait", "j", exit=1, got=[self.job("failed", reason="f.parquet changed")])
        self.expect("failures_have_cause")

    def run_program(self, query):
        """Runs a program by hand, twice. The tables `first` and `second` get the two outputs."""
        _, _, mapper, _, reducer, *_ = job_of(ask := {"query": query, "salt": 2})
        rows, lines = self.folder / "rows", self.folder / "lines"
        self.db.execute(rf"COPY trips TO '{rows}' (SEP '\t', NULL '\N', HEADER false)")
        for table in ("first", "second"):
            subprocess.run(f"{mapper} <{rows} | LC_ALL=C sort | {reducer} >{lines}", shell=True, check=True)
            columns = "sep = '\t', header = false, columns = {key: 'TEXT', value: 'TEXT'}"
            self.db.execute(f"CREATE OR REPLACE TABLE {table} AS FROM read_csv('{lines}', {columns})")
        return ask

    def test_programs_take_a_right_answer_and_no_mix_of_two_runs(self):
        mix = "FROM first WHERE key < '5' UNION ALL FROM second WHERE key >= '5'"
        for query in ("program", "program in order", "fickle mapper", "fickle reducer"):
            ask = self.run_program(query)
            for sql, right in [("FROM first", True), ("FROM first OFFSET 1", False), (mix, "fickle" not in query)]:
                with self.subTest(query=query, sql=sql):
                    wrongs = self.oracle.wrongs(ask, [self.get(sql)])
                    self.assertEqual(not wrongs, right, wrongs)

    def test_finished_though_its_mapper_failed(self):
        self.submit({"query": "broken mapper"})
        self.get("SELECT 'k' AS key, '1' AS value LIMIT 0")
        self.expect("right_answers")

    def test_steady_program_blamed_for_differing(self):
        self.submit({"query": "program", "salt": 1})
        self.call("wait", "j", exit=1, got=[self.job("failed", reason="the mapper answered differently")])
        self.expect("failures_have_cause")

    def test_cancel_takes_the_twin_along(self):
        for id in ("j", "k"):
            self.submit(id=id)
        self.call("cancel", "j", got=[{"job": self.job("cancelled")}])
        self.call("wait", "k", exit=4, got=[self.job("cancelled", "k")])
        self.expect("failures_have_cause")

    def test_rows_of_a_site_that_was_given_up(self):
        self.submit(ROLLUP | {"without": self.world.holders[:1]})
        self.get()
        self.expect("right_answers")

    def test_only_a_removed_node_may_exit(self):
        self.call("remove", "c/1", nodes=["c/1"])
        self.add("crash", log="lab.log", error='a node died node=c/1 how="exit status 3"')
        self.expect()
        self.add("crash", log="lab.log", error='a node died node=c/0 how="exit status 3"')
        self.expect("work_goes_on")

    def test_a_refused_removal_excuses_nothing(self):
        self.call("declare", "days", "--sites", "a,b")
        self.load("days", 1)
        self.call("seal", site="a", partition="day=1")
        self.call("remove", "b", exit=3, nodes=["b/0"])
        self.submit(ask := {"query": "day", "day": 1})
        self.get(sql_of(ask).replace("GROUP", "AND lot = 1 GROUP"))
        self.add("crash", log="lab.log", error='a node died node=b/0 how="exit status 3"')
        self.expect("seals", "work_goes_on")

    def test_a_later_drain_excuses_no_refused_lot(self):
        self.load("days", 1)
        self.call("seal", site="a", partition="day=1")
        for exit in (5, 3):
            self.call("load", "days", exit=exit, lot=2, site="a", partition="day=1")
        self.submit(ask := {"query": "day", "day": 1})
        self.get(sql_of(ask))
        self.call("drain", "a")
        self.expect("right_answers")

    def test_a_relay_counts_only_around_a_cut(self):
        self.submit()
        self.get()
        self.add("siege", kind="cut link", links=[["a", "b"]], finished=True, began=0)
        sites = [{"site": site, "batches": 1} for site in "ab"]
        for reducer, paths in [("a", []), ("b", ["jobs with a relay around a cut link"])]:
            groups = [{"reducer": reducer, "bytes_held": [1, 1], "moves": []}]
            self.add("explain", job="j", stages=[{"title": "", "sites": sites, "groups": groups}])
            self.assertEqual(list(reached(History(self.entries))), paths)

    def test_psql_or_braid_sql_gets_part_of_an_answer(self):
        for sql, *checks in [[RIGHT], [f"{RIGHT} LIMIT 1000", "right_answers"]]:
            self.db.execute(f"COPY ({sql}) TO '{self.folder}/received/rows.csv'")
            for what in ("psql", "sql"):
                self.call(what, ask=ROLLUP, file="rows.csv")
                self.expect(*checks)
                self.entries.pop()

    def test_reader_outlives_its_failed_input(self):
        self.submit({"query": "orphan", "input": "n"})
        self.get("SELECT 0 AS n")
        self.expect("right_answers")

    def test_load_refused_without_cause(self):
        self.call("load", "feed", exit=3, site="a", lot=1, partition="batch=1")
        self.expect("failures_have_cause")

    def test_user_oversteps(self):
        self.call("drop", "j", exit=3, forbidden="a reader")
        self.expect()
        self.call("drop", "j", forbidden="a reader")
        self.expect("roles_hold")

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

    def fetch(self, *flags, sql=RIGHT, by=None, took=0.5, error=""):
        self.get(sql, by=by)
        get = self.entries[-1]
        get |= {"what": "fetch", "sent": [*get["sent"], *flags], "ended": get["began"] + took, "error": error}
        get["got"][0]["unconfirmed"] = True

    def test_dropped_output_only_on_request(self):
        self.submit()
        self.call("drop", "j")
        for flags, how, *checks in [
            [["--unconfirmed"], {"by": "n"}],
            [["--unconfirmed"], {"sql": f"{RIGHT} LIMIT 9"}, "right_answers"],
            [[], {"took": 51, "error": "warning"}, "reads_without_the_ledger"],
            [[], {"took": 51}, "reads_without_the_ledger"],
            [[], {"took": 49, "error": "warning"}, "reads_without_the_ledger"],
            [[], {"took": 51, "error": "warning", "by": "n"}, "reads_without_the_ledger"],
        ]:
            self.fetch(*flags, **how)
            self.expect(*checks)
            self.entries.pop()

    def test_cut_off_holder_never_serves(self):
        self.call("fetch", "j", exit=5, files=[], site="a", owed_until=80)
        self.expect("reads_without_the_ledger")

    def test_unconfirmed_read_does_not_show_survival(self):
        self.submit()
        self.get()
        self.lose_site()
        self.fetch("--unconfirmed")
        self.expect("survives_a_site")

    def test_download_destroys_a_users_file(self):
        self.submit()
        short = self.get(f"{RIGHT} LIMIT 9")
        self.entries.pop()
        whole = self.get()
        for path, exit, files, intact, *checks in [
            ["rows.parquet", 0, [whole], False],
            ["notes", 1, [], True],
            ["notes", 0, [], False, "users_files_are_safe"],
            ["rows.parquet", 5, [], False, "users_files_are_safe"],
            ["rows.parquet", 0, [], True, "users_files_are_safe"],
            ["rows.parquet", None, [short], False, "right_answers", "reports_are_true"],
        ]:
            self.call("save", "j", path, exit=exit, files=files, intact=intact)
            self.expect(*checks)
            self.entries.pop()

    def test_request_is_repeated_with_other_sql(self):
        self.submit()
        self.get()
        self.call("submit", got=[self.job("finished")], error="warning", request="j", reused="n")
        self.expect("one_job_a_request")
        self.entries.pop()
        self.call("submit", exit=3, request="j", reused="n", error="it was first used for job j")
        self.call("get", "n", exit=3, files=[], error="job k has no output, since it is failed")
        self.expect()
        self.call("jobs", got=[self.job("finished"), self.job("failed", "k", reason="it was refused")])
        self.expect()
        self.get(by="n")
        self.expect("names_and_drops")

    def test_reused_request_is_refused_for_another_reason(self):
        self.submit()
        self.get()
        self.call("submit", exit=3, request="j", reused="n", error="no such table")
        self.expect("one_job_a_request")

    def test_refused_job_runs_all_the_same(self):
        self.submit()
        self.get()
        self.call("submit", exit=3, request="j", reused="n", error="it was first used for job j")
        self.call("jobs", got=[self.job("finished"), self.job("running", "k")])
        self.assertIn("one_job_a_request", {check for check, _ in judge(History(self.entries), self.oracle)})

    def test_finished_job_is_blamed_after_a_refusal(self):
        self.submit()
        self.get()
        self.call("submit", exit=3, request="j", reused="n", error="it was first used for job j")
        self.call("get", "n", exit=3, files=[], error="job j has no output, since it is failed")
        self.expect("nothing_is_forgotten")

    def test_a_repeat_that_is_refused_for_a_dropped_table_is_listed(self):
        for error, *checks in [[REMOVED], ["", "failures_have_cause"]]:
            del self.entries[1:]
            ask = {"query": "read table", "table": "m"}
            self.state("make table", "1")
            self.call("submit", exit=5, ask=ask, request="r")
            self.state("drop table", "2")
            self.call("submit", exit=1, error=error, ask=ask, request="r")
            self.names["k"] = "r"
            self.call("status", "k", got=[self.job("failed", "k", reason="it was refused")])
            self.expect(*checks)

    def test_a_repeat_that_is_refused_for_dropped_rows_is_listed(self):
        for error, *checks in [[REMOVED], ["", "failures_have_cause"]]:
            del self.entries[1:]
            self.load("feed", 1)
            self.call("submit", exit=5, ask={"query": "feed"}, request="r")
            self.call("drop", "--table", partition="batch=1")
            self.call("submit", exit=1, error=error, ask={"query": "feed"}, request="r")
            self.names["k"] = "r"
            self.call("status", "k", got=[self.job("failed", "k", reason="it was refused")])
            self.expect(*checks)

    def test_a_listed_refusal_for_replaced_rows_needs_a_replacement_since_the_first_try(self):
        for at, *checks in [[2], [1, "outdated_outputs_say_so"]]:
            del self.entries[1:]
            for step in (1, 2):
                if step == at:
                    self.call("replace", site="a", step=1, lot=1)
                else:
                    self.call("submit", exit=5, ask={"query": "books"}, request="r")
            self.call("submit", exit=1, error=OUTDATED, ask={"query": "books"}, request="r")
            self.names["k"] = "r"
            self.call("status", "k", got=[self.job("failed", "k", reason="it was refused")])
            self.expect(*checks)

    def test_a_full_disk_refuses_a_load_only_at_a_site_of_two_nodes(self):
        wrong = "one_full_disk_stops_no_load"
        for nodes, site, began, *checks in [[2, "c", 5], [3, "c", 5, wrong], [2, "a", 5, wrong], [2, "c", 20, wrong]]:
            del self.entries[1:]
            self.entries[0]["sites"]["c"] = nodes
            self.add("fault", kind="fill node", nodes=["c/0"], ended=10)
            self.call("no room", exit=3, site=site, began=began, ended=began + 1)
            self.expect(*checks)

    def test_refusal_that_nobody_caused(self):
        self.call("jobs", got=[self.job("failed", reason="it was refused")])
        self.expect("failures_have_cause")

    def test_finished_job_is_said_to_be_retried(self):
        self.submit()
        self.get()
        self.call("retry", "j")
        self.expect("finished_is_final")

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

    def test_name_gives_an_older_jobs_rows(self):
        self.submit(id="old")
        self.get(id="old")
        self.submit(id="new")
        self.call("cancel", "new", got=[{"job": self.job("cancelled", "new")}])
        self.get(id="old", by="n")
        self.expect("names_and_drops")
        self.entries[-1]["sent"].append("--last-finished")
        self.expect()

    def test_name_is_refused_only_for_its_newest_job(self):
        self.submit(id="older")
        self.call("cancel", "older", got=[{"job": self.job("cancelled", "older")}])
        self.submit(id="old")
        self.get(id="old")
        self.submit(id="new")
        self.call("cancel", "new", got=[{"job": self.job("cancelled", "new")}])
        for flags, error, *checks in [
            [[], "job new is cancelled"],
            [[], "job older is cancelled", "nothing_is_forgotten"],
            [[], "not found", "nothing_is_forgotten"],
            [["--last-finished"], "job new is cancelled", "nothing_is_forgotten"],
        ]:
            self.call("get", "n", *flags, exit=3, files=[], error=error)
            self.expect(*checks)
            self.entries.pop()

    def replace(self, lot, site="a", **how):
        self.call("replace", site=site, lot=lot, step=len(self.entries), **how)

    def expect_books(self, *cases):
        for where, *checks in cases:
            with self.subTest(where=where):
                self.get_lots(where, "books")
                self.entries[-1]["error"] = OUTDATED
                try:
                    self.expect(*checks)
                finally:
                    self.entries.pop()

    def test_replacement_while_a_job_waits(self):
        self.replace(1)
        self.replace(3, site="b")
        self.call("submit", got=[self.job("waiting")], ask={"query": "books"}, request="j")
        self.replace(2)
        self.expect_books(
            ["lot IN (1, 3)"],
            ["lot IN (2, 3)"],
            ["lot IN (1, 2, 3)", "replacing_is_atomic"],
            ["lot = 3", "replacing_is_atomic"],
            ["lot = 2", "replacing_is_atomic"],
            ["lot IN (1 + page, 3)", "replacing_is_atomic", "right_answers"],
        )

    def test_revert_under_a_running_job(self):
        self.replace(1)
        self.replace(2)
        self.submit({"query": "books"})
        self.replace(1)
        self.expect_books(["lot = 2"], ["lot = 1", "replacing_is_atomic"])

    def test_outdated_output_is_passed_off_as_fresh(self):
        self.replace(1)
        self.submit({"query": "books"})
        self.replace(2)
        self.get_lots("lot = 1", "books")
        self.expect("outdated_outputs_say_so")

    def test_replacement_refused(self):
        self.replace(1, exit=3)
        self.expect("replacing_is_atomic")

    def test_copy_of_loaded_files(self):
        for flags, exit, rows, *checks in [
            [[], 3, []],
            [["--skip-loaded"], 0, [0]],
            [[], 0, [2000], "no_file_counts_twice"],
            [[], 0, [0], "no_file_counts_twice"],
            [["--skip-loaded"], 0, [2000], "no_file_counts_twice"],
            [["--skip-loaded"], 3, [], "no_file_counts_twice"],
        ]:
            self.call("copy", *flags, exit=exit, got=[{"rows": n} for n in rows])
            self.expect(*checks)
            self.entries.pop()

    def test_a_copy_heals_only_rows_that_cannot_be_read(self):
        for node, began, reply, *checks in [
            ["a/0", 2, {"rows": 0, "healed_files": 2}],
            ["a/0", 2, {"rows": 0}, "no_file_counts_twice"],
            ["a/0", 2, {"rows": 2000, "healed_files": 2}, "no_file_counts_twice"],
            ["a/0", 60, {"rows": 0, "healed_files": 2}, "no_file_counts_twice"],
            ["b/0", 2, {"rows": 0, "healed_files": 2}, "no_file_counts_twice"],
        ]:
            del self.entries[1:]
            self.add("fault", kind="misread node", nodes=[node])
            self.call("copy", site="a", got=[reply], began=began, ended=began + 1)
            self.expect(*checks)

    def test_a_copy_heals_a_file_only_while_all_of_its_sound_holders_are_down(self):
        healed = {"rows": 0, "healed_files": 2}
        for kind, holders, began, reply, *checks in [
            ["kill node", ["c/0"], 20, healed],
            ["pause node", ["c/0"], 2, healed],
            ["kill node", ["c/0", "c/1"], 20, healed, "no_file_counts_twice"],
            ["kill node", None, 20, healed, "no_file_counts_twice"],
            ["kill node", ["c/0"], 40, healed, "no_file_counts_twice"],
            ["kill node", ["c/0"], -2, healed, "no_file_counts_twice"],
            ["corrupt node", ["c/0"], 2, healed, "no_file_counts_twice"],
            ["misdate node", ["c/0"], 2, healed, "no_file_counts_twice"],
            ["kill node", ["c/0"], 20, {"rows": 0}, "no_file_counts_twice"],
            ["kill node", ["c/0"], 20, healed | {"rows": 2000}, "no_file_counts_twice"],
        ]:
            del self.entries[1:]
            self.add("fault", kind=kind, nodes=["c/0"], seconds=30)
            files = {"load/list": ["c/0", "c/1"], "load/split": holders} if holders else {}
            self.call("copy", site="c", got=[reply], holders=files, began=began, ended=began + 1)
            self.expect(*checks)

    def test_lot_is_there_twice(self):
        self.load("feed", 1)
        self.submit({"query": "feed"})
        self.get("SELECT lot, tag, 2 * count(*) AS n, 2 * sum(units) AS units FROM feed WHERE lot = 1 GROUP BY ALL")
        self.expect("right_answers")

    def test_bad_file(self):
        for exit, error, *checks in [
            [1, "long.csv: line 9: it has 4 fields"],
            [5, "no answer"],
            [0, "", "bad_files_change_nothing"],
            [1, "long.csv: line 8: it has 4 fields", "bad_files_change_nothing"],
            [3, "refused", "bad_files_change_nothing"],
        ]:
            self.call("bad load", exit=exit, error=error, file="long.csv", line=9)
            self.expect(*checks)
            self.entries.pop()
        self.call("tables", got=[{"columns": [{"name": "stray"}]}])
        self.expect("bad_files_change_nothing")

    def test_heal_is_refused(self):
        self.call("heal", exit=3, site="a")
        self.expect("lost_loads_heal")

    def test_job_fails_again_after_the_heal(self):
        self.submit(ROLLUP | {"lost": "a"})
        self.call("wait", "j", exit=1, got=[self.job("failed", reason="site a has lost a split")])
        self.expect()
        self.call("retry", "j", healed=True)
        self.expect("lost_loads_heal")

    def start_a_day(self):
        """Sites a and b have the first day, and only a has the second."""
        for lot, site, day in [(1, "a", 1), (2, "b", 1), (3, "a", 2)]:
            self.call("load", "daily", site=site, lot=lot, partition=f"day=2024-01-0{day}")

    def read_the_day(self, lots, id="j", mark=(), query="date", **ask):
        self.names[id] = id
        self.call(
            "submit", got=[self.job("waiting", id)], ask={"query": query, "date": "2024-01-02", **ask}, request=id
        )
        self.get(f"FROM ({sql_of({'query': 'all dates'})}) WHERE lot IN {lots}", id)
        self.entries[-1]["got"][0]["job"]["partial"] = [{"site": site} for site in mark]
        self.entries[-1]["error"] = f"partial: {mark}"

    def test_a_site_is_left_out_only_if_it_is_behind_and_struck_and_marked_so(self):
        self.start_a_day()
        whole = "it was out of reach, so none of its rows were read"
        for cut, lots, site, why, allowed, *checks in [
            ["b", [1, 3], "b", whole, True],
            ["a", [1, 3], "b", whole, True, "late_sites"],
            ["b", [1, 3], "b", "it is late", True, "late_sites"],
            ["b", [1, 2, 3], "b", whole, True, "late_sites"],
            ["b", [3], "b", whole, True, "late_sites"],
            ["b", [1, 3], "b", whole, False, "partial_marks"],
            ["a", [2], "a", whole, True, "late_sites", "partial_marks"],
        ]:
            self.call("fault", kind="cut link", landed=True, nodes=[], links=[[cut, "c"]], seconds=9)
            self.read_the_day(lots, mark=[site], query="all dates", partial=allowed)
            self.entries[-1]["got"][0]["job"]["partial"][0]["why"] = why
            self.expect(*checks)
            del self.entries[-3:]

    def test_finished_without_a_late_site(self):
        self.start_a_day()
        for lots, how, *checks in [
            [[3], {}, "late_sites"],
            [[1, 2, 3], {"query": "all dates"}, "late_sites"],
            [[3], {"partial": True}, "late_sites"],
            [[3], {"partial": True, "mark": ["b"]}],
            [[3], {"mark": ["b"]}, "partial_marks"],
            [[3], {"partial": True, "mark": ["a", "b"]}, "partial_marks"],
        ]:
            self.read_the_day(lots, **how)
            self.expect(*checks)
            del self.entries[-2:]

    def test_late_site_seals_before_or_after_the_job(self):
        self.start_a_day()
        self.read_the_day([3])
        self.call("seal", site="b", partition="day=2024-01-02")
        self.expect("late_sites")
        self.read_the_day([3], "k")
        del self.entries[4:6]
        self.expect()

    def test_older_date_is_left_out(self):
        self.start_a_day()
        self.call("seal", site="b", partition="day=2024-01-02")
        self.read_the_day([1, 3], query="all dates")
        self.expect("late_sites")

    def test_mark_is_not_inherited_or_not_shown(self):
        self.start_a_day()
        self.read_the_day([3], partial=True, mark=["b"])
        self.read_the_day([3], "k", query="date again", source="j", mark=["b"])
        self.expect()
        self.entries[-1]["error"] = ""
        self.expect("partial_marks")
        self.entries[-1]["got"][0]["job"]["partial"] = []
        self.expect("partial_marks", "late_sites")

    def test_repeated_request_is_said_to_be_partial(self):
        self.start_a_day()
        self.read_the_day([3], partial=True, mark=["b"])
        self.call("submit", exit=1, error=FOUND_PARTIAL, ask={"query": "date"}, request="j")
        self.expect()
        self.entries[-1]["request"] = "k"
        self.expect("partial_marks")

    def test_bad_job_ends_for_its_own_reason_and_no_good_job_does(self):
        for ask, reason, *checks in [
            ["cross join", "it went over its time limit of 2s"],
            ["cross join", "a node died", "failures_have_cause"],
            ["sleeping mapper", "it was evicted too often", "failures_have_cause"],
            ["rollup", "it went over its time limit of 2s", "failures_have_cause"],
        ]:
            self.submit({"query": ask})
            self.call("wait", "j", exit=1, got=[self.job("failed", reason=reason)])
            self.expect(*checks)
            del self.entries[-2:]

    def test_bad_job_finishes(self):
        for query in BAD:
            self.assertTrue(self.oracle.wrongs({"query": query}, [self.get("SELECT 1")]))

    def test_only_the_planner_killer_is_too_costly(self):
        for query, *checks in [["planner killer"], ["rollup", "failures_have_cause"]]:
            self.call("submit", exit=3, error="the planner ran out of memory", ask={"query": query}, request="j")
            self.expect(*checks)
            self.entries.pop()

    def cancel_many(self, names=None):
        self.call("cancel many", owner="intern", names=names)

    def test_cancelling_many_misses_a_job(self):
        self.submit(ROLLUP | {"user": "intern"})
        self.cancel_many()
        self.call("status", "j", got=[{"job": self.job("running")}])
        self.call("status", "j", got=[{"job": self.job("cancelled")}])
        self.expect("cancelling_many")

    def test_cancelling_many_takes_too_many(self):
        for user, names, early, *checks in [
            ["intern", ["n"], False],
            ["intern", ["other"], False, "failures_have_cause"],
            ["intern", None, True, "failures_have_cause"],
            [None, None, False, "failures_have_cause"],
        ]:
            steps = [
                lambda user=user: self.submit(ROLLUP | {"user": user}),
                lambda names=names: self.cancel_many(names),
            ]
            for step in reversed(steps) if early else steps:
                step()
            self.call("status", "j", got=[{"job": self.job("cancelled")}])
            self.expect(*checks)
            del self.entries[1:]

    def test_a_deletion_that_leaves_too_few_sound_copies(self):
        for file, looks, *checks in [
            ["load/x", ["a/0 a/1 a/2 a/3", "a/0 a/1 a/3"]],
            ["load/x", ["a/0 a/1", "a/0 a/1 a/2"]],
            ["load/x", ["a/0 a/1 a/2 a/3", "a/0 a/1", "a/0 a/1 a/2"], "only_surplus_goes"],
            ["load/x", ["a/0 a/1 a/2 b/0", "a/0 a/1 a/2"], "only_surplus_goes"],
            ["load/x", ["a/0 a/1 a/2 a/3"], "only_surplus_goes"],
            ["job/x", ["a/0 b/0 c/0 c/1", "a/0 b/0 c/0", "a/0 b/0"]],
            ["job/x", ["b/0 c/0", "b/0", "a/0 b/0"], "only_surplus_goes"],
            ["job/x", ["a/0 c/0 c/1 c/2", "a/0 c/0", "a/0 c/0 c/1"], "only_surplus_goes"],
            ["job/x", ["a/0 b/0 c/0"], "only_surplus_goes"],
        ]:
            with self.subTest(file=file, looks=looks):
                del self.entries[1:]
                looks = [{node: [file] for node in look.split()} for look in looks]
                self.add("surplus", kind="kill node", looks=looks, disks=looks[-1])
                self.expect(*checks)

    def test_rows_that_expire_too_soon_or_silently(self):
        for oldest, warnings, *checks in [
            [1, []],
            [3, [EXPIRED]],
            [4, [EXPIRED], "only_old_rows_expire"],
            [3, [], "only_old_rows_expire"],
        ]:
            with self.subTest(oldest=oldest, warnings=warnings):
                del self.entries[1:]
                for lot in (1, 2, 3, 4):
                    self.call("load", "aging", site="a", lot=lot, partition=f"day=2024-01-0{lot}")
                self.read_feed(f"lot >= {oldest}", "aging")
                self.entries[-1]["got"][0]["job"]["warnings"] = warnings
                self.expect(*checks)

    def test_a_killed_download_leaves_part_of_an_output(self):
        self.submit()
        part = self.get()
        for files, *checks in [[[]], [[part]], [["half"], "whole_downloads"]]:
            self.call("get", "j", exit=None, files=files, arrived=0)
            self.expect(*checks)

    def test_a_manifests_file_at_one_site(self):
        self.submit(ask := {"query": "long manifest", "salt": 1})
        part = self.get(sql_of(ask))
        for holders, *checks in [["ab"], ["a", "two_sites_at_success"], ["", "two_sites_at_success"]]:
            disks = {f"{site}/0": [f"j/{part}", *["j/manifest"] * (site in holders)] for site in "ab"}
            self.add("disks", when="success", job="j", disks=disks)
            self.expect(*checks)
            self.entries.pop()

    def state(self, query, id, state="finished", reason="", **ask):
        """Submits a statement on the table `m`. Its lot is a thousand times its id."""
        self.names[id] = ""
        self.submit({"query": query, "table": "m", "lot": 1000 * int(id), **ask}, id)
        self.call("wait", id, exit=EXITS.get(state, 5), got=[self.job(state, id, reason=reason)])

    def read_table(self, lot, table="m", meanwhile=lambda: None):
        self.submit({"query": "read table", "table": table})
        meanwhile()
        self.get(MODEL.format(lot=lot))

    def get_table(self, lot, id, table="m"):
        self.get(MODEL.format(lot=lot), id, table)
        self.entries[-1]["what"] = "get table"

    def test_a_table_has_the_rows_of_its_last_finished_statement(self):
        for state, reason, lot, *checks in [
            ["finished", "", 2000],
            ["finished", "", 1000, "tables_change_in_one_step"],
            ["failed", "bad row", 1000],
            ["failed", "bad row", 2000, "tables_change_in_one_step"],
            ["failed", "no reason", 1000, "failures_have_cause"],
        ]:
            with self.subTest(state=state, reason=reason, lot=lot):
                del self.entries[1:]
                self.state("make table", "1")
                self.state("botch table" if reason else "make table", "2", state, reason)
                self.read_table(lot)
                self.expect(*checks)

    def test_a_table_is_never_half_replaced(self):
        self.state("make table", "1")
        self.submit({"query": "read table", "table": "m"})
        self.state("make table", "2")
        self.get(MODEL.format(lot="if(truck < 500, 1000, 2000)"))
        self.expect("tables_change_in_one_step", "right_answers")

    def test_a_table_that_lacks_a_row(self):
        self.state("make table", "1")
        self.get(MODEL.format(lot=1000) + " OFFSET 1", "1")
        self.expect("right_answers")

    def test_a_job_keeps_the_table_that_it_began_with(self):
        for lot, *checks in [[1000], [2000, "tables_change_in_one_step"]]:
            del self.entries[1:]
            self.state("make table", "1")
            self.read_table(lot, meanwhile=lambda: self.state("make table", "2"))
            self.expect(*checks)

    def test_new_rows_do_not_show_before_their_job_finishes(self):
        self.state("make table", "1")
        self.state("make table", "2", "running")
        self.read_table(2000)
        self.call("status", "2", got=[self.job("running", "2")])
        self.call("status", "2", got=[self.job("finished", "2")])
        self.expect("tables_change_in_one_step")

    def test_a_statement_happens_once(self):
        for lot, *checks in [[1001], [1000, "tables_change_in_one_step"], [1002, "tables_change_in_one_step"]]:
            del self.entries[1:]
            self.state("make table", "1")
            self.state("count up", "2")
            self.get(MODEL.format(lot=lot), "2")
            self.expect(*checks)

    def test_an_overtaken_statement_changes_nothing(self):
        for state, lot, *checks in [
            ["failed", 2000],
            ["finished", 2000],
            ["finished", 1000, "tables_change_in_one_step"],
        ]:
            del self.entries[1:]
            self.state("make table", "1", "running")
            self.state("make table", "2")
            got = [self.job(state, "1", reason=OVERTAKEN * (state == "failed"))]
            self.call("wait", "1", exit=EXITS[state], got=got)
            self.get_table(lot, str(lot // 1000))
            self.expect(*checks)

    def test_a_statement_that_nothing_overtook_may_not_say_so(self):
        self.state("make table", "1", "failed", OVERTAKEN)
        self.expect("failures_have_cause")

    def test_a_table_goes_by_its_new_name_alone(self):
        for statement, name, *checks in [
            ["rename table", "new"],
            ["rename table", "m", "tables_change_in_one_step"],
            ["drop table", "m", "tables_change_in_one_step"],
        ]:
            del self.entries[1:]
            self.state("make table", "1")
            self.state(statement, "2", to="new")
            self.get_table(1000, "1", name)
            self.expect(*checks)

    def test_a_table_is_missing_only_once_it_is_dropped(self):
        ask = {"query": "read table", "table": "m"}
        for refusal, check in [
            [lambda: self.call("get table", "m", exit=3, files=[]), "tables_change_in_one_step"],
            [lambda: self.call("get", "1", exit=3, files=[]), "nothing_is_forgotten"],
            [lambda: self.call("submit", exit=3, error=NO_TABLE, ask=ask, request="r"), "failures_have_cause"],
        ]:
            del self.entries[1:]
            self.state("make table", "1")
            self.state("make table", "2", table="other")
            for _ in range(2 * POLICY["unnamed"]):
                self.add("pause")
            refusal()
            self.expect(check)
            self.entries.pop()
            self.state("drop table", "3")
            for _ in range(POLICY["replaced"]):
                self.add("pause")
            refusal()
            self.expect()

    def test_a_table_survives_a_site_unless_it_was_replaced(self):
        self.state("make table", "1")
        self.state("make table", "2")
        self.lose_site()
        self.expect("survives_a_site")
        self.get(MODEL.format(lot=2000), "2")
        self.expect()

    def test_rows_are_said_to_be_gone_only_if_some_were_dropped(self):
        for query, dropped, *checks in [
            ["feed", True],
            ["feed", False, "outdated_outputs_say_so"],
            ["crates", True, "outdated_outputs_say_so"],
        ]:
            del self.entries[1:]
            self.load("feed", 1)
            self.call("submit", exit=5, ask={"query": query}, request="r")
            if dropped:
                self.call("drop", "--table", partition="batch=1")
            self.call("submit", exit=1, error=REMOVED, ask={"query": query}, request="r")
            self.expect(*checks)

    def test_a_repeat_is_outdated_only_if_its_created_table_was_replaced(self):
        for statement, how, *checks in [
            ["make table", {}],
            ["count up", {}],
            ["make table", {"table": "other"}, "outdated_outputs_say_so"],
            ["botch table", {"state": "failed", "reason": "bad row"}, "outdated_outputs_say_so"],
            ["drop table", {}, "outdated_outputs_say_so"],
            ["rename table", {"to": "new"}, "outdated_outputs_say_so"],
        ]:
            with self.subTest(statement=statement, how=how):
                del self.entries[1:]
                ask = {"query": "read table", "table": "m"}
                self.state("make table", "1")
                self.call("submit", exit=5, ask=ask, request="r")
                self.state(statement, "2", **how)
                self.call("submit", exit=1, error=OUTDATED, ask=ask, request="r")
                self.expect(*checks)

    def test_a_repeat_is_not_told_of_a_change_that_its_created_table_never_had(self):
        for statement, how in [
            ("make table", {"table": "other"}),
            ("botch table", {"state": "failed", "reason": "bad row"}),
        ]:
            with self.subTest(statement=statement):
                del self.entries[1:]
                ask = {"query": "read table", "table": "m"}
                self.state("make table", "1")
                self.call("submit", exit=5, ask=ask, request="r")
                self.state(statement, "2", **how)
                self.call("submit", exit=1, error=REMOVED, ask=ask, request="r")
                self.expect("outdated_outputs_say_so")

    def test_a_repeat_whose_job_read_the_newest_version_is_not_outdated(self):
        cases = [[1000], [2000, "outdated_outputs_say_so"]]
        for error, (lot, *checks) in itertools.product([OUTDATED, REMOVED], cases):
            with self.subTest(error=error, lot=lot):
                del self.entries[1:]
                ask = {"query": "read table", "table": "m"}
                self.state("make table", "1")
                self.call("submit", exit=5, ask=ask, request="j")
                self.state("make table", "2")
                self.call("submit", exit=1, error=error, ask=ask, request="j")
                self.get(MODEL.format(lot=lot))
                self.expect(*checks)

    def test_a_seal_that_was_refused_excuses_nothing(self):
        for exit, *checks in [[5], [3, "failures_have_cause"]]:
            del self.entries[1:]
            self.call("seal", "days", exit=exit, site="a", partition="day=1")
            self.call("load", "days", exit=3, site="a", lot=1, partition="day=1")
            self.expect(*checks)

    def test_a_job_reads_one_current_snapshot(self):
        for lots in ("2", "1", "3", "1, 2"):
            del self.entries[1:]
            self.add("commit", lot=1)
            self.add("commit", lot=2)
            self.submit({"query": "lake"})
            self.add("commit", lot=3)
            self.get_lots(f"lot IN ({lots})", "lake")
            self.expect(*["one_snapshot"] * (lots != "2"))

    def test_a_seal_after_a_failed_load(self):
        for flags, right in [[[], 3], [["--despite-failure"], 0]]:
            for exit in (0, 3, 5):
                del self.entries[1:]
                self.call("seal after failure", *flags, exit=exit, partition="day=1")
                self.expect(*["failed_loads_stop_seals"] * (exit not in (right, 5)))

    def test_a_loader_that_could_not_record_its_failure_excuses_no_seal(self):
        self.call(
            "bad load", exit=1, error="x.gz: this failure could not be recorded", file="x.gz", line=None, began=-9
        )
        self.call("seal after failure", partition="day=1")
        self.expect("failed_loads_stop_seals")

    def test_a_site_is_owed_while_it_drains_and_until_it_is_removed(self):
        for verb, *checks in [["drain", "late_sites"], ["remove"]]:
            del self.entries[1:]
            self.start_a_day()
            self.call(verb, "b")
            self.read_the_day([3])
            self.expect(*checks)

    def test_a_drain_that_was_undone_excuses_no_refused_load(self):
        for calls, *checks in [[[[]]], [[[], ["--undo"]], "failures_have_cause"], [[[], ["--undo"], []]]]:
            del self.entries[1:]
            for flags in calls:
                self.call("drain", "a", *flags)
            self.call("load", "feed", exit=3, lot=1, site="a", partition="batch=1")
            self.expect(*checks)

    def test_a_lost_disk_excuses_no_reader(self):
        for ask in ({"query": "reader", "parent": "p"}, {"query": "read table", "table": "m"}):
            del self.entries[1:]
            self.submit(ask)
            self.add("fault", kind="wipe node", nodes=["a/0"])
            self.call("wait", "j", exit=1, got=[self.job("failed", reason="its input is lost")])
            self.expect("failures_have_cause")

    def runs_until(self, instant):
        self.call("wait", "j", exit=5, got=[self.job("running")], began=instant, ended=instant + 1)
        self.call("wait", "j", got=[self.job("finished")], began=instant + 2, ended=instant + 3)

    def test_a_job_starves_between_the_faults(self):
        for outage, *checks in [[40], [20, "nothing_starves"]]:
            del self.entries[1:]
            self.submit()
            for _ in range(2):
                self.add("fault", kind="kill node", nodes=["a/0"], seconds=outage)
            self.runs_until(120)
            self.expect(*checks)

    def test_a_job_starves_while_later_ones_finish_under_the_same_faults(self):
        for priority, until, *checks in [[0, 80], [5, 120], [0, 120, "nothing_starves"]]:
            del self.entries[1:]
            self.submit()
            self.add("fault", kind="kill node", nodes=["a/0"], seconds=200)
            self.call("submit", got=[self.job("finished", "k") | {"priority": priority}], ask=ROLLUP, request="k")
            self.runs_until(until)
            self.expect(*checks)

    def status(self, instant, mapped=0, state="running", waiting=""):
        stages = [{"id": "s", "sites": [{"site": "a", "batches_mapped": mapped, "groups_reduced": 0}]}]
        got = [{"job": self.job(state), "waiting": waiting, "stages": stages if mapped is not None else []}]
        self.call("status", "j", got=got, began=instant, ended=instant + 1)

    def test_a_job_stands_still_while_others_run_under_the_same_faults(self):
        for counts, others, priority, *checks in [
            [[1, 1, 1], range(10, 100, 20), 0, "nothing_stands_still"],
            [[1, None, 1], range(10, 100, 20), 0, "nothing_stands_still"],  # Its driver was silent in between.
            [[1, 2, 2], range(10, 100, 20), 0],
            [[1, 1, 1], range(10, 100, 20), 5],
            [[1, 1, 1], [90], 0],
        ]:
            with self.subTest(counts=counts, others=others, priority=priority):
                del self.entries[1:]
                self.submit()
                self.add("fault", kind="kill node", nodes=["a/0"], seconds=200)
                for instant, mapped in zip([3, 55, 110], counts):
                    self.status(instant, mapped)
                for began in others:
                    got, ask = [self.job("finished", f"k{began}") | {"priority": priority}], ROLLUP | {"query": "sort"}
                    self.call("submit", got=got, ask=ask, request=f"k{began}", began=began, ended=began + 9)
                self.runs_until(111)
                self.expect(*checks)

    def test_a_job_starves_on_a_provisional_pin(self):
        feed, late = {"query": "feed"}, "site a gave up a load"
        for ask, mapped, waiting, *checks in [
            [feed, None, late],
            [feed, 0, "site a is dark", "nothing_starves"],
            [feed, None, f"site a {UNANSWERED}", "nothing_starves"],
            [ROLLUP, None, "no word from its driver", "nothing_starves"],
        ]:
            with self.subTest(ask=ask, mapped=mapped, waiting=waiting):
                del self.entries[1:]
                self.call("submit", got=[self.job("waiting")], ask=ask, request="j")
                self.status(3, mapped, "waiting", waiting)
                self.call("wait", "j", exit=5, got=[self.job("waiting")], began=120, ended=121)
                self.call("wait", "j", got=[self.job("finished")], began=122, ended=123)
                self.expect(*checks)

    def test_a_wait_for_input_is_no_work_before_a_pin_or_after_it_is_dropped(self):
        for pinned_at, attempt in [(100, 1), (3, 0)]:
            del self.entries[1:]
            self.call("submit", got=[self.job("waiting")], ask={"query": "feed"}, request="j")
            self.status(pinned_at, 0, "waiting", "site a is dark")
            self.entries[-1]["got"][0]["job"]["attempt"] = attempt
            self.status(110, None, "waiting", "site a gave up a load")
            self.runs_until(120)
            self.expect()

    def test_a_job_stands_still_on_a_provisional_pin(self):
        for counts, states, *checks in [
            [[1, 1, 1], 3 * ["waiting"], "nothing_stands_still"],
            [[1, None, 1], 3 * ["waiting"], "nothing_stands_still"],
            [[1, 1, 1], ["waiting", "running", "running"], "nothing_stands_still"],
            [[1, 2, 2], 3 * ["waiting"]],
            [3 * [None], 3 * ["waiting"]],  # It has no pin.
        ]:
            with self.subTest(counts=counts, states=states):
                del self.entries[1:]
                self.call("submit", got=[self.job("waiting")], ask={"query": "feed"}, request="j")
                self.add("fault", kind="kill node", nodes=["a/0"], seconds=200)
                for instant, mapped, state in zip([3, 55, 110], counts, states):
                    self.status(instant, mapped, state, "site a is dark")
                for began in range(10, 100, 20):
                    got = [self.job("finished", f"k{began}")]
                    self.call("submit", got=got, ask=ROLLUP, request=f"k{began}", began=began, ended=began + 9)
                self.runs_until(111)
                self.expect(*checks)

    def test_a_wait_without_a_reason(self):
        for waiting, *checks in [["site a is late"], ["", "reports_are_true"]]:
            del self.entries[1:]
            self.submit()
            for instant in (5, 30):
                self.status(instant, state="waiting", waiting=waiting)
            self.runs_until(31)
            self.expect(*checks)

    def test_only_a_fault_lets_a_driver_take_long_to_find_a_reason(self):
        unchecked = "its driver at a has yet to check its input"
        for waiting, seconds, *checks in [
            [unchecked, 20],
            [unchecked, 2, "reports_are_true"],
            ["", 20, "reports_are_true"],
        ]:
            del self.entries[1:]
            self.submit()
            self.add("fault", kind="kill node", nodes=["a/0"], seconds=seconds)
            for instant in (5, 30):
                self.status(instant, state="waiting", waiting=waiting)
            self.runs_until(31)
            self.expect(*checks)

    def test_wait_exits_as_the_job_did(self):
        for state, exit, *checks in [["finished", 0], ["finished", 1, "reports_are_true"]]:
            del self.entries[1:]
            self.submit()
            self.call("wait", "j", exit=exit, got=[self.job(state)])
            self.expect(*checks)

    def test_a_wrong_count_of_rows(self):
        self.submit()
        self.get()
        self.miscount = 1
        self.expect("reports_are_true")

    def test_a_column_of_another_type(self):
        self.submit()
        self.get(f"SELECT * REPLACE (n::INT AS n) FROM ({RIGHT})")
        self.expect("right_answers")

    def test_a_job_does_without_a_load_that_found_no_room(self):
        for where, *checks in [["lot <= 2"], ["lot = 1", "refused_loads_hold_jobs"]]:
            del self.entries[1:]
            self.load("feed", 1)
            self.add("fault", kind="fill node", nodes=["c/0"], ended=10)
            self.call("no room", "feed", exit=3, site="c", lot=2, partition="batch=2")
            self.call("submit", got=[self.job("waiting")], ask={"query": "feed"}, request="j")
            self.load("feed", 2, "c")
            self.get_lots(where, "feed")
            self.expect(*checks)

    def test_a_job_has_the_time_of_a_wrong_clock(self):
        self.entries[0]["unix_time"] = 0
        for hour, *checks in [["00"], ["12", "no_clock_misdates_a_job"]]:
            del self.entries[1:]
            job = self.job("finished") | {"submitted": f"1970-01-01T{hour}:00:01.200000001Z"}
            self.call("submit", got=[job], ask=ROLLUP, request="j")
            self.expect(*checks)

    def test_a_process_outlives_the_lab(self):
        self.add("down", left=[[7, "T", "sleep", "9999"]])
        self.expect("nothing_outlives_the_lab")

    def test_an_output_is_on_one_node_of_a_site_that_has_two(self):
        for second, *checks in [[True], [False, "repair_and_cleanup"]]:
            del self.entries[1:]
            self.submit()
            files = [f"j/{self.get()}"]
            self.add("disks", when="healed", disks={"a/0": files, "c/0": files, "c/1": files * second})
            self.expect(*checks)

    def read_till(self, rows):
        """The till has two lots, and its column of memos was dropped between them."""
        self.submit(ask := {"query": "till", "till": "till_1", "rows": [[1, "a", False], [2, "b", True]]})
        self.db.execute(f"CREATE OR REPLACE VIEW till_1 AS {rows}")
        self.get(sql_of(ask))
        return ask

    def test_a_till_has_a_dropped_lot_or_a_dropped_columns_values(self):
        for memos, lots, *checks in [[2, 2], [1, 2, "right_answers"], [2, 3, "right_answers"]]:
            del self.entries[1:]
            self.read_till(f"SELECT *, if(lot >= {memos}, 'm' || units, NULL) AS memo FROM till WHERE lot <= {lots}")
            self.expect(*checks)

    def test_a_job_that_starts_again_may_gain_rows_but_not_lose_them(self):
        for attempt, lots, *checks in [[2, (1, 2)], [1, (1, 2), "right_answers"], [2, (2, 2), "right_answers"]]:
            del self.entries[1:]
            self.submit(ask := {"query": "till", "till": "till_1", "rows": [[1, "a", True]]})
            self.add("till step", job="j", step="add", rows=[[1, "a", True], [2, "a", True]])
            rows = f"SELECT *, 'm' || units AS memo FROM till WHERE lot IN {lots}"
            self.db.execute(f"CREATE OR REPLACE VIEW till_1 AS {rows}")
            self.get(sql_of(ask), attempt=attempt)
            self.expect(*checks)

    def test_a_job_that_starts_again_loses_a_load_that_it_had_pinned(self):
        for lot in (1, 2):
            self.load("feed", lot)
        self.submit({"query": "feed"})
        self.call("drop", "--table", partition="batch=2")
        self.get("SELECT lot, tag, count(*) AS n, sum(units) AS units FROM feed WHERE lot = 1 GROUP BY ALL", attempt=2)
        self.expect("pinned_input")

    def test_a_download_as_text_is_short_or_outlives_its_failure(self):
        for suffix in ("csv", "jsonl"):
            for skipped, exit, *checks in [[0, 0], [0, None], [1, None, "right_answers"], [0, 1, "whole_downloads"]]:
                del self.entries[1:]
                ask = self.read_till("SELECT *, if(lot = 2, 'm' || units, NULL) AS memo FROM till WHERE lot <= 2")
                path = self.folder / "received" / f"rows.{suffix}"
                self.db.execute(f"COPY ({sql_of(ask)} OFFSET {skipped}) TO '{path}'")
                self.call("export", exit=exit, job="j", file=path.name)
                self.expect(*checks)

    def test_a_till_misbehaves(self):
        listed = [{"sites": [{"site": "a", "rows": 2000}]}]
        for what, fields, *checks in [
            ["till change", {"exit": 3, "step": 1, "site": "a"}, "tills_follow_their_steps"],
            ["doubtful load", {"exit": 3, "how": "grown"}],
            ["doubtful load", {"how": "grown"}, "tills_follow_their_steps"],
            ["till listing", {"got": listed, "rows": [[1, "a", True]]}],
            ["till listing", {"got": listed, "rows": [[1, "a", True], [2, "a", True]]}, "tills_follow_their_steps"],
            ["repeat", {"stale": False}],
            ["repeat", {"stale": False, "exit": 1, "error": REMOVED}, "tills_follow_their_steps"],
            ["repeat", {"stale": True}, "tills_follow_their_steps"],
        ]:
            with self.subTest(what=what, fields=fields):
                del self.entries[1:]
                self.submit()
                self.get()
                self.call(what, **{"got": [self.job("finished")], "job": "j", "request": "j"} | fields)
                self.expect(*checks)

    def test_a_drain_starves(self):
        for began, *checks in [[80], [100, "nothing_starves"]]:
            del self.entries[1:]
            self.call("drain", "a", exit=None)
            self.call("drain", "a", exit=None, began=began, ended=began + 10)
            self.expect(*checks)

    def test_a_site_comes_to_hold_the_ledger(self):
        for voters, until, *checks in [
            ["a/0 b/0 c/0", 200],
            ["a/0 a/1 b/0 c/0", 50],
            ["a/0 a/1 b/0 c/0", 200, "no_site_has_most_votes"],
            ["a/0 a/1 c/0", 50, "no_site_has_most_votes"],
        ]:
            del self.entries[1:]
            self.add("fault", kind="cut site", nodes=[])
            got = [{"name": node, "duties": ["voter"] * (node in voters)} for node in ("a/0", "a/1", "b/0", "c/0")]
            for began in (10, until):
                self.call("nodes", got=got, began=began, ended=began + 1)
            self.expect(*checks)

    def test_every_way_of_naming_a_date_waits_for_a_late_site(self):
        for naming in NAMINGS:
            for lots, *checks in [[[3, 4]], [[3], "late_sites"]]:
                with self.subTest(naming=naming, lots=lots):
                    del self.entries[1:]
                    self.start_a_day()
                    self.submit({"query": naming, "date": "2024-01-02"})
                    if 4 in lots:
                        self.call("load", "daily", site="b", lot=4, partition="day=2024-01-02")
                    self.get(
                        f"SELECT lot, tag, count(*) n, sum(units) units FROM daily WHERE lot IN {lots} GROUP BY ALL"
                    )
                    self.expect(*checks)

    def test_a_job_slips_past_a_failed_load(self):
        for lots, remedy, *checks in [
            [[1, 2], None],
            [[1], "give up"],
            [[1], None, "failed_loads_hold_jobs"],
            [[2], "give up", "failed_loads_hold_jobs"],
        ]:
            del self.entries[1:]
            self.call("haul", lot=1, site="a", partition="day=2024-01-01")
            self.add("owed", lot=2, site="a", partition="day=2024-01-01")
            if remedy:
                self.call(remedy, lot=2)
            self.submit({"query": "cargo", "date": "2024-01-01"})
            self.get(f"SELECT lot, tag, count(*) n, sum(units) units FROM cargo WHERE lot IN {lots} GROUP BY ALL")
            self.expect(*checks)

    def test_a_day_refuses_a_lot_only_after_its_site_has_sealed_it(self):
        day = "day=2024-01-01"
        for verb, site, code, error, *checks in [
            ["seal", "a", 3, f"a has sealed {day}"],
            ["seal", "a", 0, "", "failed_loads_hold_jobs"],
            ["seal", "a", 3, "for another reason", "failed_loads_hold_jobs"],
            ["seal", "b", 3, f"a has sealed {day}", "failed_loads_hold_jobs"],
            ["forgo", "a", 3, f"a has sealed {day}", "failed_loads_hold_jobs"],
        ]:
            del self.entries[1:]
            self.call("give up", lot=1, site=site, partition=day)
            self.entries[-1]["sent"] = [verb, "cargo", day]
            self.call("haul", exit=code, error=error, lot=2, site="a", partition=day)
            self.expect(*checks)

    def test_a_replacement_at_an_heir_takes_the_retired_sites_rows(self):
        for lots, *checks in [["1, 3"], ["3", "replacing_is_atomic"]]:
            del self.entries[1:]
            for lot, site in enumerate("abb", 1):
                self.call("restock", site=site, lot=lot, step=lot)
            self.read_feed(f"lot IN ({lots})", "stock")
            self.expect(*checks)

    def test_a_name_gives_last_nights_rows_or_none(self):
        for night, exit, *checks in [[2, 0], [1, 0, "right_answers"], [2, 3, "nights_are_fresh"]]:
            del self.entries[1:]
            self.db.execute(f"COPY ({sql_of({'query': 'night', 'salt': night})}) TO '{self.folder}/received/rows.csv'")
            self.call("show", exit=exit, ask={"query": "night", "salt": 2}, file="rows.csv")
            self.expect(*checks)

    def test_a_removal_takes_one_of_the_last_two_sound_copies(self):
        self.submit()
        file = f"1/{self.get()}"
        for before, after, *checks in [["abc", "bc"], ["a", "b"], ["ab", "b", "removal_loses_no_copy"]]:
            before, after = ({f"{site}/0": [file] for site in sites} for sites in (before, after))
            self.add("removal", name="a", before=before, after=after)
            self.expect(*checks)
            self.entries.pop()

    def test_a_removal_may_take_only_a_copy_that_had_been_given_up(self):
        self.submit()
        file = f"1/{self.get()}"
        for manifests, after, *checks in [
            [["bc", "bc"], "b"],
            [["bc", "bc"], "", "removal_loses_no_copy"],
            [["abc", "abc"], "b", "removal_loses_no_copy"],
            [["abc", "bc"], "b", "removal_loses_no_copy"],  # It was given up on the word of a rotten copy.
            [["bc", "abc"], "b", "removal_loses_no_copy"],
            [["b", "b"], "b", "removal_loses_no_copy"],
            [["bc", ""], "b", "removal_loses_no_copy"],  # Braid did not say.
            [["", "bc"], "b", "removal_loses_no_copy"],
        ]:
            before, after = ({f"{site}/0": [file] for site in sites} for sites in ("ab", after))
            looks = [{file: list(sites)} if sites else {} for sites in manifests]
            self.add("removal", name="a", before=before, after=after, manifests=looks)
            self.expect(*checks)
            self.entries.pop()

    def test_a_copy_that_had_been_given_up_does_not_stand_in_for_the_removed_one(self):
        self.submit()
        file = f"1/{self.get()}"
        before, after = ({f"{site}/0": [file] for site in sites} for sites in ("ab", "b"))
        self.add("removal", name="a", before=before, after=after, manifests=2 * [{file: ["a", "c"]}])
        self.expect("removal_loses_no_copy")

    def test_a_removal_takes_a_file_of_a_job_that_has_yet_to_finish(self):
        self.submit()
        self.add("removal", name="a")
        self.call("status", "j", got=[self.job("running")])
        files = [f"1/{self.get()}"]
        self.entries[2] |= {"before": {"a/0": files, "b/0": files}, "after": {"b/0": files}}
        self.expect()
        del self.entries[3]
        self.expect("removal_loses_no_copy")
        self.entries[0]["unix_time"] = 0
        for second, *checks in [["02.4", "removal_loses_no_copy"], ["02.6"]]:
            self.entries[3]["got"][0]["job"]["ended"] = f"1970-01-01T00:00:{second}Z"
            self.expect(*checks)

    def test_a_disk_that_is_lost_during_a_removal_excuses_one_of_its_own_copies(self):
        self.submit()
        file = f"1/{self.get()}"
        for wiped, after, *checks in [
            ["b/0", "c"],
            ["b/0", "", "removal_loses_no_copy"],
            ["d/0", "c", "removal_loses_no_copy"],
        ]:
            before, after = ({f"{site}/0": [file] for site in sites} for sites in ("abc", after))
            self.add("removal", name="a", before=before, after=after, wiped=wiped)
            self.expect(*checks)
            self.entries.pop()

    def test_the_other_of_two_sites_must_serve_every_output(self):
        self.entries[0]["sites"] = {"a": 1, "b": 1}
        self.submit()
        self.get()
        self.lose_site()
        self.expect("survives_a_site")
        self.fetch("--unconfirmed")
        self.expect()
