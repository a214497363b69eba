"""Planted leaks must be found on disks and in replies, and a record that exercised nothing must not pass."""

import random
from pathlib import Path

import duckdb
import proofs
import zstandard
from history import UNFOLLOWED, History
from marks import MARK, PIECE, Search, has_mark
from reach import reached
from regions import BARRED, BOTCHED, MUST_STAY, NOT_ALLOWED, TRUSTED, WITHHELD
from test_writes import Record
from world import World, write_rows

STORED, GIVEN = "marked_values_stay_on_the_regions_disks", "no_marked_value_is_given_outside"
ADMITTED, DENIED = "a_refused_user_stays_refused", "rules_refuse_nothing_else"
FREE_ROWS = "truck,tier\n1,1\n0,0\n"


class Regions(Record):
    def setUp(self):
        super().setUp()
        self.entries[0]["unix_time"] = 0
        self.parquet = self.folder / "world/lots/drivers/a/all/0.parquet"
        write_rows(self.parquet, "drivers", range(2))
        rows = duckdb.connect().sql(f"FROM '{self.parquet}'").fetchall()
        self.cards = "truck,tier,email\n" + "".join(f"{truck},{tier},{email}\n" for truck, tier, email in rows)
        self.add("region", sites=["a", "b"])

    def read(self, site, rows="", code=0, error="", query="cards", user=None):
        ask = {"how": "sql", "query": query, "user": user, "salt": 1}
        file = self.receive(rows)
        self.add("restricted read", site=site, sent=["sql", "FROM cards"], exit=code, error=error, ask=ask, file=file)

    def plant(self, name, data):
        (self.folder / name).parent.mkdir(parents=True, exist_ok=True)
        (self.folder / name).write_bytes(data)

    def list_failure(self, sql, reason):
        self.add("jobs", site="c", sent=[], exit=0, got=[{"id": "j", "sql": sql, "state": "failed", "reason": reason}])

    def test_sound_history(self):
        self.read("a", self.cards, user=BARRED)
        self.add("revoked")
        self.read("a", code=3, error=NOT_ALLOWED, user=BARRED)
        self.read("b", self.cards, user=TRUSTED)
        self.read("c", code=3, error=MUST_STAY)
        self.read("c", FREE_ROWS, query="other columns")
        self.read("a", code=5, error="no node could answer")
        self.list_failure(UNFOLLOWED + BOTCHED, WITHHELD)
        self.expect()

    def test_rows_before_an_error_outside(self):
        self.read("c", self.cards, code=3, error=MUST_STAY)
        self.expect(GIVEN)

    def test_restricted_read_that_succeeds_outside(self):
        self.read("c", "truck,tier,email\n")
        self.expect(GIVEN)

    def test_listing_that_quotes_a_row_outside(self):
        self.list_failure(UNFOLLOWED + BOTCHED, f"{MARK} {WITHHELD}")
        self.expect(GIVEN)

    def test_revoked_user_who_reads_free_columns(self):
        self.add("revoked")
        self.read("a", FREE_ROWS, query="other columns", user=BARRED)
        self.expect(ADMITTED)

    def test_revoked_user_who_gets_rows_before_the_refusal(self):
        self.add("revoked")
        self.read("a", self.cards, code=3, error=NOT_ALLOWED, user=BARRED)
        self.expect(ADMITTED)

    def test_forgotten_grant(self):
        self.read("a", code=1, error=NOT_ALLOWED, user=TRUSTED)
        self.expect(DENIED)

    def test_free_columns_that_are_refused_outside(self):
        self.read("c", code=3, error=MUST_STAY, query="other columns")
        self.expect(DENIED)

    def test_doubled_row(self):
        self.read("c", FREE_ROWS + "0,0\n", query="other columns")
        self.expect(DENIED)

    def test_only_an_unconfirmed_read_may_have_the_older_version(self):
        self.read("a", "\n".join(self.cards.splitlines()[:2]))
        self.expect(DENIED)
        self.entries[-1]["ask"]["how"] = "unconfirmed"
        self.expect()

    def test_restricted_job_that_fails(self):
        self.list_failure(f"{UNFOLLOWED}FROM drivers", WITHHELD)
        self.expect(DENIED)

    def test_search_finds_each_coding_and_remembers_a_deleted_file(self):
        packed = self.folder / "packed.parquet"
        duckdb.connect().sql(f"COPY (FROM '{self.parquet}') TO '{packed}' (COMPRESSION zstd, PARQUET_VERSION v2)")
        frame = zstandard.compress(self.cards.encode() * 50)
        files = {
            "nodes/{}/0/data/store/kept/load-1/f": packed.read_bytes(),
            "nodes/{}/0/data/store/kept/job-1/f": packed.read_bytes(),
            "nodes/{}/0/data/store/scratch/f": PIECE + frame + b"\0",
            "nodes/{}/0/data/ledger/db": bytes(99) + frame + bytes(99),
            "logs/{}/0.log": self.cards.encode(),
        }
        search = Search(self.folder, ["a", "b"])
        for name, data in files.items():
            self.plant(name.format("a"), data)
            self.plant(name.format("c"), b"nothing")
        search.sweep()
        self.assertEqual((search.leaks, set(search.controls)), ({}, {"input", "output", "piece", "log"}))
        for name, data in files.items():
            self.plant(name.format("c"), data)
            search.sweep()
            (self.folder / name.format("c")).unlink()
        search.sweep()
        self.assertEqual(set(search.leaks), {name.format("c") for name in files})
        self.add("mark search", **search.report())
        self.expect(STORED)

    def test_mark_in_a_frame_that_is_cut_short_after_a_false_start(self):
        text = "".join(random.Random(1).choices(MARK, k=300_000))
        data = zstandard.FRAME_HEADER + b"\xff" * 20 + zstandard.compress((MARK + text).encode())[:-100]
        self.assertNotIn(MARK.encode(), data)
        self.assertTrue(has_mark(data))
        self.assertFalse(has_mark(zstandard.compress(text.encode())))

    def test_read_is_direct_only_if_its_sites_log_says_so_and_names_no_job(self):
        self.read("a", self.cards)
        line = 'time=1970-01-01T00:00:0{}Z level=INFO msg="read tables" audit=true user=admin job={} tables=[cards]\n'
        for site, lines, is_direct in [
            ("a", [(2.2, "none")], True),
            ("b", [(2.2, "none")], False),
            ("a", [(1.2, "none")], False),
            ("a", [(2.2, "none"), (2.3, "0123")], False),
        ]:
            logs = {Path(site, "0.log"): "".join(line.format(*fields) for fields in lines)}
            self.add("audit log", reads=proofs.audited_reads(logs))
            missing = proofs.unproved(["residency"], reached(History(self.entries)))
            self.assertEqual("restricted reads with no job" not in missing, is_direct)
            self.entries.pop()

    def test_empty_record_proves_no_feature(self):
        for extra, paths in proofs.REQUIRED.items():
            self.assertEqual(proofs.unproved([extra], reached(History(self.entries))), paths)

    def test_every_world_has_a_region_that_the_operator_leaves_whole(self):
        for seed in range(300):
            world = World(seed, self.folder, frozenset({"residency"}))
            self.assertGreaterEqual(len(set(world.region)), 2)
            self.assertNotIn(world.retiree, world.region)
            self.assertTrue(set(world.region) & set(world.holders))
