"""The judges of compacted tables and of shared links must pass sound histories, and fail each doctored one."""

import duckdb
from balances import STATEMENTS
from gateways import QUERY
from test_writes import Record

FOLLOW, LOSE = "balances_follow_their_statements", "shared_links_lose_nothing"
MERGE = STATEMENTS["merge"].format(table="balances_0", step=1, lots=1)


class Balances(Record):
    def read_after_merges(self, count, *rows, exit=0):
        """The first merge inserts the lot's one row, and the second deletes it."""
        (folder := self.folder / "world/lots/pings/1/day=2012-01-01").mkdir(parents=True)
        duckdb.sql(f"COPY (SELECT 1 AS lot, 7 AS meter, 't' AS tag, 10 AS units) TO '{folder}/0.parquet'")
        for _ in range(count):
            self.add("balance changed", table="balances_0", kind="merge", sql=MERGE)
        ask = {"table": "balances_0", "steps": count, "how": "direct", "sql": "FROM balances_0"}
        self.add("read balances", exit=exit, error="", ask=ask, file=self.receive("\n".join(["meter,slot,tag,cents,step", *rows])))

    def test_sound_history(self):
        self.read_after_merges(1, "7,0,t,10,1")
        self.expect()

    def test_a_compaction_doubles_a_row(self):
        self.read_after_merges(1, "7,0,t,10,1", "7,0,t,10,1")
        self.expect(FOLLOW)

    def test_a_deleted_row_comes_back(self):
        self.read_after_merges(2, "7,0,t,10,1")
        self.expect(FOLLOW)

    def test_a_read_is_refused(self):
        self.read_after_merges(1, exit=3)
        self.expect(FOLLOW)


class Gateways(Record):
    def digest(self, rows):
        (folder := self.folder / "world/albums/a").mkdir(parents=True)
        photos = "(SELECT range AS id, 1 AS album, md5(range::TEXT) AS image FROM range({}))"
        duckdb.sql(f"COPY {photos.format(5)} TO '{folder}/0.parquet'")
        [row] = duckdb.sql(QUERY.format(table=photos.format(rows), salt=3)).fetchall()
        self.add("digest", exit=0, ask={"job": "j"}, file=self.receive("shelf,n,digest\n" + ",".join(map(str, row))))

    def test_sound_history(self):
        self.digest(5)
        self.expect()

    def test_a_piece_is_lost(self):
        self.digest(4)
        self.expect(LOSE)
