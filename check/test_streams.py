"""The judges of shipped lots and of the chain must pass sound histories, and fail each doctored one with the right check."""

import duckdb
from streams import CORRECTION, LATE, ON_TIME, QUERY, STATE
from test_writes import Record

ONCE, SUCCEED, FOLLOWS, OUTRUNS = "shipped_rows_count_once", "sound_loads_succeed", "state_follows_its_nights", "no_step_outruns_its_input"
DAYS = ["2012-01-01", "2012-01-02", "2012-01-03"]


class Streams(Record):
    def plan(self, lot, kind=LATE, day=0):
        """Each lot has two rows: one of meter 0, and one of its own meter."""
        (folder := self.folder / f"world/lots/pings/{lot}/day={DAYS[day]}").mkdir(parents=True)
        duckdb.sql(f"COPY (SELECT {lot} AS lot, unnest([0, {lot}]) AS meter, 't{lot}' AS tag, 5 AS units) TO '{folder}/0.parquet'")
        self.add("lot", lot=lot, site="a", day=DAYS[day], kind=kind)

    def ship(self, lot, kind=LATE, day=0, exit=0):
        self.plan(lot, kind, day)
        self.add("ship", lot=lot, exit=exit, error="refused")

    def read(self, *lots, submitted=None, last=1):
        rows = " UNION ALL ".join(f"FROM '{self.folder}/world/lots/pings/{lot}/*/0.parquet'" for lot in lots)
        found = duckdb.sql(QUERY.format(table=f"({rows})", where="true")).fetchall() if lots else []
        now = len(self.entries)
        ask = {"job": "j", "first": DAYS[0], "last": DAYS[last], "submitted": submitted or now, "finished": now, "copied": False}
        text = "meter,lot,n,units,tag\n" + "".join(",".join(map(str, row)) + "\n" for row in found)
        self.add("read pings", exit=0, file=self.receive(text), ask=ask)

    def night(self, number, *rows):
        self.ship(number, ON_TIME, number)
        self.add("chain ended", night=number, day=DAYS[number])
        self.add("read state", exit=0, file=self.receive("\n".join(["meter,n,tag,night", *rows])), ask={"night": number, "table": STATE, "how": "direct"})

    def test_sound_history(self):
        self.ship(1)
        self.ship(2, exit=None)
        self.read(1, last=0)
        self.read(1, 2, last=0)
        self.add("unship", lot=1, exit=0)
        self.ship(3, ON_TIME, 1)
        before = len(self.entries)
        self.ship(4, CORRECTION, 1)
        self.read(2, 3, submitted=before)
        self.read(2, 4)
        self.add("dark loads", site="a", tried=2, confirmed=2)
        self.expect()

    def test_confirmed_lot_is_missing(self):
        self.ship(1)
        self.read()
        self.expect(ONCE)

    def test_lot_counts_twice(self):
        self.ship(1)
        self.read(1, 1)
        self.expect(ONCE)

    def test_job_did_not_wait_for_the_watermark(self):
        self.ship(1)
        before = len(self.entries)
        self.ship(2, ON_TIME, 1)
        self.read(1, submitted=before)
        self.expect(ONCE)

    def test_dropped_lot_is_back(self):
        self.ship(1)
        self.add("unship", lot=1, exit=0)
        self.read(1)
        self.expect(ONCE)

    def test_correction_beside_its_rows(self):
        self.ship(1, ON_TIME, 1)
        self.ship(2, CORRECTION, 1, exit=None)
        self.read(1, 2)
        self.expect(ONCE)

    def test_half_of_a_correction(self):
        self.ship(1, ON_TIME, 1)
        self.ship(2, CORRECTION, 1, exit=None)
        self.read()
        self.expect(ONCE)

    def test_lot_of_another_day(self):
        self.ship(1, ON_TIME, 2)
        self.read(1)
        self.expect(ONCE)

    def test_no_job_may_lack_a_lot_that_a_restore_has_forgotten(self):
        self.ship(1)
        backup = len(self.entries)
        self.ship(2)
        self.add("restored", exit=0)
        self.entries[-1]["began"] = backup
        self.read(1, 2)
        self.expect()
        self.read(1)
        self.expect(ONCE)

    def count_lines(self, row, what="count lines"):
        self.add(what, exit=0, file=self.receive(f"site,n,lines,notes\n{row}\n"), written={"a": 5})

    def test_sound_follower(self):
        self.count_lines("a,3,3,1")
        self.count_lines("a,5,5,1", "all lines")
        self.expect()

    def test_line_counts_twice(self):
        self.count_lines("a,4,3,1")
        self.expect("followed_lines_count_once")

    def test_line_is_never_loaded(self):
        self.count_lines("a,4,4,1", "all lines")
        self.expect("followed_lines_count_once")

    def count_rejects(self, row):
        self.add("lot", lot=1, site="a", day=DAYS[0], kind=LATE, spoilt=True)
        self.add("count rejects", exit=0, file=self.receive(f"lot,n,rejected,total\n{row}\n"))

    def test_sound_rejects(self):
        self.count_rejects("1,1000,2,1000")
        self.expect()

    def test_rejected_lines_count_as_rows(self):
        self.count_rejects("1,1000,2,1002")
        self.expect("rejected_lines_go_with_their_rows")

    def test_rejected_lines_are_lost(self):
        self.count_rejects("1,1000,,1000")
        self.expect("rejected_lines_go_with_their_rows")

    def score(self, *rows):
        (folder := self.folder / "world/data/a/trips").mkdir(parents=True)
        duckdb.sql(f"COPY (SELECT unnest([1, 2]) AS id) TO '{folder}/0.parquet'")
        self.add("environment", exit=0, number=2)
        self.add("score", exit=0, file=self.receive("\n".join(["k,number,n,ids", *rows])))

    def test_sound_scores(self):
        self.score("7,2,1,1", "8,2,1,2")
        self.expect()

    def test_row_has_two_values_and_another_none(self):
        self.score("7,2,1,1", "8,2,1,1")
        self.expect("functions_give_one_value")

    def test_job_ran_in_a_replaced_environment(self):
        self.score("7,1,2,3")
        self.expect("functions_give_one_value")

    def test_refused_lot(self):
        self.ship(1, exit=3)
        self.expect(SUCCEED)

    def test_dark_site_does_not_load(self):
        self.add("dark loads", site="a", tried=2, confirmed=1)
        self.expect(SUCCEED)

    def test_sound_nights(self):
        self.night(1, "0,1,t1,1", "1,1,t1,1")
        self.night(2, "0,2,t2,2", "1,1,t1,1", "2,1,t2,2")
        self.expect()

    def test_merge_ran_twice(self):
        self.night(1, "0,2,t1,1", "1,2,t1,1")
        self.expect(FOLLOWS)

    def test_updated_row_is_still_there(self):
        self.night(1, "0,1,t1,1", "1,1,t1,1")
        self.night(2, "0,2,t2,2", "0,1,t1,1", "1,1,t1,1", "2,1,t2,2")
        self.expect(FOLLOWS)

    def environments(self, exits, jobs):
        for exit in exits:
            self.add("environment", exit=exit, number=1)
        self.add("jobs", exit=0, got=[{"id": f"e{n}", "attempt": "a", "statement": "CREATE ENVIRONMENT", "table": ""} for n in range(jobs)])

    def test_each_added_environment_is_a_job(self):
        self.environments([0, 5, None], 2)
        self.expect()

    def test_environment_that_nobody_added(self):
        self.environments([0], 2)
        self.expect("functions_give_one_value")

    def test_confirmed_environment_is_forgotten(self):
        self.environments([0], 0)
        self.expect("functions_give_one_value")

    def unsubmitted_step(self, exit):
        step = {"id": "", "attempt": "", "request_id": "", "name": STATE, "table": "", "state": "failed", "reason": "no node could answer"}
        self.add("chain", night=1, exit=exit, got=[step | {"bytes": 0, "partial": [], "warnings": []}])

    def test_step_whose_submission_had_no_answer(self):
        self.unsubmitted_step(5)
        self.expect()

    def test_step_that_was_refused(self):
        self.unsubmitted_step(3)
        self.expect("failures_have_cause")

    def test_step_finished_on_a_cancelled_input(self):
        self.add("chain", night=1, exit=4, got=[{"table": "ping_stage", "state": "cancelled"}, {"table": "ping_sums", "state": "finished"}])
        self.expect(OUTRUNS)
