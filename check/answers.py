"""The queries, and what makes an answer to each right. The oracle is DuckDB on one machine."""

import random
from dataclasses import dataclass
from pathlib import Path

import duckdb

# A rule maps each way of being wrong to the rows that show it. `got` is braid's output and `want` is DuckDB's.
EXACT = {"rows too many": "FROM got EXCEPT ALL FROM want", "rows missing": "FROM want EXCEPT ALL FROM got"}


def same(columns):
    got, want = f"SELECT {columns} FROM got", f"SELECT {columns} FROM want"
    return {"keys too many": f"{got} EXCEPT ALL {want}", "keys missing": f"{want} EXCEPT ALL {got}"}


def in_order(column):
    return {"rows out of order": f"FROM got POSITIONAL JOIN want WHERE got.{column} IS DISTINCT FROM want.{column}"}


def peers_agree(column):
    return {"rows of mixed runs": f"FROM got QUALIFY peers <> count(*) OVER (PARTITION BY {column})"}


CLOSE_TOTALS = same("truck") | {
    "wrong sums": """FROM got JOIN want ON got.truck IS NOT DISTINCT FROM want.truck
        WHERE NOT coalesce(got.total = want.total
            OR isfinite(want.total) AND abs(got.total - want.total) <= 1e-9 * abs(want.total), false)"""
}
ANY_TRIPS = {
    "rows doubled or invented": "FROM got EXCEPT ALL SELECT id, depot, note FROM trips",
    "wrong counts": "SELECT count(*) FROM got HAVING count(*) <> (SELECT count(*) FROM want)",
}


@dataclass(frozen=True)
class Query:
    sql: str  # {salt} makes the outputs of two jobs differ, so that a mix of them shows
    rule: dict
    program: tuple = ()  # What is submitted in place of the SQL, which then only says what the program must give.
    limit: tuple = ()  # The flag that ends a job which would not end by itself.
    reason: str = ""  # What the failure of a bad job must say.
    statement: str = ""  # Likewise submitted in place of the SQL.


ROLLUP = """SELECT truck, count(*) AS n, sum(kg) + {salt} AS kg, min(note) AS note, count(DISTINCT depot) AS depots
    FROM trips GROUP BY truck"""

# These read only the tables that never change.
STEADY = {
    "rollup": Query(ROLLUP, EXACT),
    "sort": Query("SELECT note, id, kg + {salt} AS kg FROM trips ORDER BY note", EXACT | in_order("note")),
    "join": Query(
        """SELECT fleet, depot, count(*) + {salt} AS n, sum(kg) AS kg, max(plate) AS plate
        FROM trips LEFT JOIN trucks USING (truck) GROUP BY ALL""",
        EXACT,
    ),
    "three tables": Query(
        """WITH hauls AS (SELECT truck, sum(kg) AS kg, max(note) AS note FROM trips GROUP BY truck),
        fees AS (SELECT fleet, sum(cents) + {salt} AS cents FROM tolls GROUP BY fleet)
        SELECT plate, note, kg, cents FROM hauls JOIN trucks USING (truck) JOIN fees USING (fleet) ORDER BY plate""",
        EXACT | in_order("plate"),
    ),
    "anti join": Query(
        "SELECT plate FROM trucks t WHERE NOT EXISTS (FROM trips WHERE truck = t.truck AND id % 1000 <> {salt})", EXACT
    ),
    "window": Query(
        """SELECT id, note, sum(kg) OVER (PARTITION BY truck ORDER BY id) + {salt} AS so_far FROM trips""", EXACT
    ),
    "median": Query("SELECT depot, quantile_disc(kg, 0.5) + {salt} AS kg FROM trips GROUP BY depot", EXACT),
    "empty": Query("SELECT truck, count(*) AS n FROM trips GROUP BY truck HAVING count(*) < -{salt}", EXACT),
    "ties": Query(
        "SELECT id, depot, note FROM trips ORDER BY depot LIMIT 9000 + {salt}", ANY_TRIPS | in_order("depot")
    ),
    "limit": Query("SELECT DISTINCT id, depot, note FROM (FROM trips LIMIT 9000 + {salt})", ANY_TRIPS),
    "float key": Query(
        """SELECT truck, total, count(*) OVER (PARTITION BY total) AS peers
        FROM (SELECT truck, sum(km) + {salt} AS total FROM trips GROUP BY truck)""",
        CLOSE_TOTALS | peers_agree("total"),
    ),
    "arbitrary key": Query(
        """SELECT truck, note, note[:2] || {salt} AS bin, count(*) OVER (PARTITION BY note[:2]) AS peers
        FROM (SELECT truck, any_value(note) AS note FROM trips GROUP BY truck)""",
        same("truck")
        | peers_agree("bin")
        | {"invented rows": "SELECT truck, note FROM got EXCEPT SELECT truck, note FROM trips"},
    ),
}
# These read the large table, which one site maps in many batches, long after the others are done.
HEAVY = {
    "parcels": Query(
        "SELECT parcel, count(*) AS n, sum(units) + {salt} AS units, max(label) AS label FROM scans GROUP BY parcel",
        EXACT,
    ),
    "parcels joined": Query(
        """WITH parcels AS (SELECT parcel AS truck, sum(units) AS units, min(id) AS id FROM scans GROUP BY parcel)
        SELECT fleet, plate, units + {salt} AS units, id FROM parcels JOIN trucks USING (truck) ORDER BY id""",
        EXACT | in_order("id"),
    ),
    "parcels sifted": Query(
        """SELECT s.id, t.note, units + {salt} AS units FROM scans s JOIN trips t ON s.parcel = t.id % 1000000
        WHERE s.units < 20""",
        EXACT,
    ),
    "parcels sorted": Query(
        "SELECT md5(id::TEXT) AS tag, units + {salt} AS units FROM scans WHERE units < 200 ORDER BY tag",
        EXACT | in_order("tag"),
    ),
    "parcels tagged": Query(
        """SELECT tag[:3] AS bin, count(*) + {salt} AS tags, sum(n * n) AS pairs, sum(ids) AS ids
        FROM (SELECT md5((id % 150001)::TEXT) AS tag, count(*) AS n, sum(id) AS ids FROM scans WHERE units < 300 GROUP BY 1)
        GROUP BY bin""",
        EXACT,
    ),
    "parcels distinct": Query(
        "SELECT parcel % 5000 AS bin, count(DISTINCT units % 40) + {salt} AS n, sum(id) AS ids FROM scans GROUP BY bin",
        EXACT,
    ),
    "parcels arbitrary": Query(
        """SELECT parcel, id, id % 500 + {salt} AS bin, count(*) OVER (PARTITION BY id % 500) AS peers
        FROM (SELECT parcel, any_value(id) AS id FROM scans GROUP BY parcel)""",
        same("parcel")
        | peers_agree("bin")
        | {"invented rows": "SELECT parcel, id FROM got EXCEPT SELECT parcel, id FROM scans"},
    ),
}
# These exchange a few kB. Two sites that reduce the second may get different parts.
SMALL = {
    "depots": Query("SELECT depot, count(*) + {salt} AS n, sum(kg) AS kg FROM trips GROUP BY depot", EXACT),
    "depots with any note": Query(
        "SELECT depot, count(*) + {salt} AS n, any_value(note) AS note FROM trips GROUP BY depot",
        same("depot, n") | {"invented rows": "SELECT depot, note FROM got EXCEPT SELECT depot, note FROM trips"},
    ),
    "depots arbitrary": Query(
        """SELECT depot, note, note[:1] || {salt} AS bin, count(*) OVER (PARTITION BY note[:1]) AS peers
        FROM (SELECT depot, any_value(note) AS note FROM trips GROUP BY depot)""",
        same("depot")
        | peers_agree("bin")
        | {"invented rows": "SELECT depot, note FROM got EXCEPT SELECT depot, note FROM trips"},
    ),
}


def program(mapper, reducer, *flags, table="trips"):
    return (table, "--mapper", mapper, "--reducer", reducer, *flags)


def awk(text):
    """`dice` differs on every run."""
    return rf"""awk -F'\t' -v OFS='\t' -v dice=$(date +%N) '{text}'"""


ADD = awk('$1 "" != k { if (NR > 1) print k, n; k = $1 ""; n = 0 } { n += $2 } END { if (NR) print k, n }')
TRUCK = r"coalesce(truck::TEXT, '\N') AS key"
PROGRAMS = {
    "program": Query(
        f"SELECT {TRUCK}, (count(*) * {{salt}})::TEXT AS value FROM trips GROUP BY truck",
        EXACT,
        program(awk("{ print $2, SALT }"), ADD, "--combiner", ADD),
    ),
    # The first and last line of a key are its least and greatest only if all its lines come together, sorted.
    "program in order": Query(
        f"SELECT {TRUCK}, min(note) || max(note) AS value FROM trips GROUP BY truck",
        EXACT,
        program(
            awk("{ print $2, $6 }"),
            awk('$1 "" != k { if (NR > 1) print k, a z; k = $1 ""; a = $2 } { z = $2 } END { if (NR) print k, a z }'),
        ),
    ),
    # Each run deals the rows to other keys, so pieces of two runs would double some rows and lose others.
    "fickle mapper": Query(
        "SELECT '' AS key, id::TEXT AS value FROM trips",
        same("value"),
        program(awk("BEGIN { srand(dice) } { print int(rand() * 1000000), $1 }"), "cat"),
    ),
    "fickle mapper of parcels": Query(
        "SELECT '' AS key, id::TEXT AS value FROM scans WHERE units < 200",
        same("value"),
        program(awk("BEGIN { srand(dice) } $3 < 200 { print int(rand() * 1000000), $1 }"), "cat", table="scans"),
    ),
    # Each run stamps its lines with its dice and their number, so part of a run would show.
    "fickle reducer": Query(
        "SELECT note AS key, '' AS value FROM trips",
        same("key")
        | {"broken runs": "FROM got QUALIFY split_part(value, ' of ', 2)::INT <> count(*) OVER (PARTITION BY value)"},
        program(
            awk("{ print $6, SALT }"),
            awk('{ keys[NR] = $1 } END { for (i = 1; i <= NR; i++) print keys[i], dice "" keys[1] " of " NR }'),
        ),
    ),
    "broken mapper": Query(
        "",
        {},
        program(awk('{ print $2, 1 } $1 % 1000000 == 7000 { print "bad row" > "/dev/stderr"; exit 3 }'), ADD),
    ),
}
BAD = {
    "cross join": Query(
        "SELECT count(*) FROM tolls a, tolls b, tolls c WHERE hash(a.cents, b.gate, c.fleet) = {salt}",
        {},
        limit=("--max-time", "2s"),
        reason="time limit of 2s",
    ),
    "endless recursion": Query(
        """WITH RECURSIVE r(n) AS (SELECT min(cents) + {salt} FROM tolls UNION ALL SELECT (n + 1) % 7 FROM r)
        SELECT max(n) FROM r""",
        {},
        limit=("--max-time", "2s"),
        reason="time limit of 2s",
    ),
    "exploding join": Query(
        "SELECT hash(a.gate, b.gate, {salt}) AS pair FROM tolls a JOIN tolls b ON a.fleet % 2 = b.fleet % 2",
        {},
        limit=("--max-spill", "10MB"),
        reason="spill limit of 10 MB",
    ),
    "flooding mapper": Query(
        "",
        {},
        program("base64 /dev/urandom # SALT", "cat", table="tolls"),
        limit=("--max-spill", "10MB"),
        reason="spill limit of 10 MB",
    ),
    "large output": Query(
        "SELECT id, md5(note || {salt}) AS note FROM trips", {}, limit=("--max-output", "100kB"), reason="output limit"
    ),
    "planner killer": Query("FROM range(length(repeat(repeat('x', 60000), 60000)))", {}, reason="the planner"),
    "sleeping mapper": Query("", {}, program("sleep 9999 # SALT", "cat")),
}
LONG_NAME = "k" + random.Random(0).randbytes(8000).hex()  # Random, so that it is long even when compressed.
DOOMED = ("broken mapper", "orphan", "botch table", *BAD)
# Each version of a table that is made in SQL has its number, as `lot`, in every row.
MODEL = "SELECT truck, count(*) AS n, sum(kg) AS kg, min(note) AS note, {lot} AS lot FROM trips GROUP BY truck"
REPLACE = "CREATE OR REPLACE TABLE {table} AS "
STATEMENTS = {
    "make table": Query("FROM {table}", EXACT, statement=REPLACE + MODEL),
    "count up": Query("FROM {table}", EXACT, statement=REPLACE + "SELECT * REPLACE (lot + 1 AS lot) FROM {table}"),
    "botch table": Query("", {}, statement=REPLACE + MODEL + " HAVING if(truck = 7, error('bad row'), true)"),
    "rename table": Query("", {}, statement="ALTER TABLE {table} RENAME TO {to}"),
    "drop table": Query("", {}, statement="DROP TABLE {table}"),
}
TABLE_READS = {
    "read table": Query("FROM {table}", EXACT),
    "join table": Query("SELECT lot, plate, n, note FROM {table} JOIN trucks USING (truck)", EXACT),
}
LOTS = "SELECT lot, tag, count(*) AS n, sum(units) AS units FROM daily {} GROUP BY ALL"
DATED = {
    "date": Query(LOTS.format("WHERE day = DATE '{date}'"), EXACT),
    "dates since": Query(LOTS.format("WHERE day >= DATE '{date}'"), EXACT),
    "all dates": Query(LOTS.format(""), EXACT),
    "date again": Query('FROM "{source}"', EXACT),
}
# Other ways to name one date. A job must wait for a late site whichever it takes.
NAMINGS = {
    "date as text": LOTS.format("WHERE day = strftime(DATE '{date}', '%Y-%m-%d')"),
    "date cast": LOTS.format("WHERE day = '{date}'::VARCHAR"),
    "date or all": LOTS.format("WHERE '{date}' = 'all' OR day = '{date}'"),
    "date in a list": LOTS.format("WHERE day = ANY ([DATE '{date}'])"),
    "date in a range": LOTS.format("WHERE day BETWEEN '{date}' AND '{date}'"),
    "date by its digits": LOTS.format("WHERE strftime(day, '%Y%m%d') = replace('{date}', '-', '')"),
    "date in a subquery": LOTS.format("WHERE day IN (SELECT wanted FROM (SELECT DATE '{date}' AS wanted))"),
    "date in VALUES": "WITH p(wanted) AS (VALUES (DATE '{date}')) " + LOTS.format("JOIN p ON day = wanted"),
    "date by an outer join": LOTS.format("LEFT JOIN (SELECT DATE '{date}' AS wanted) ON true WHERE day = wanted"),
    "date above a window": """SELECT lot, tag, n, units FROM (SELECT day, lot, tag, count(*) AS n, sum(units) AS units,
        rank() OVER (ORDER BY day) AS place FROM daily GROUP BY day, lot, tag) WHERE day = '{date}' AND place > 0""",
}
DATED |= {name: Query(sql, EXACT) for name, sql in NAMINGS.items()}
# Most meters are in only one lot, so every lot shows in the answer. The others are combined across days and sites.
METERS = """SELECT meter, min(lot) AS lot, count(*) AS n, sum(units) AS units, max(tag) AS tag
    FROM meters WHERE day BETWEEN DATE '{first}' AND DATE '{last}' GROUP BY meter"""
WINDOWS = {
    "meters": Query(METERS, EXACT),
    "meters joined": Query(
        """SELECT lot, tag, units, plate FROM meters JOIN trucks ON meter % 30000 = truck
        WHERE day BETWEEN DATE '{first}' AND DATE '{last}'""",
        EXACT,
    ),
}
# These read a table that changes. Its rows come in numbered lots, and the answer says which it saw.
CHANGING = {"feed": "feed", "day": "days", "rates": "rates", "gates": "gates", "books": "books"}
CHANGING |= {"crates": "crates", "aging": "aging", "lake": "lake", "cargo": "cargo", "stock": "stock"}
CHANGING |= dict.fromkeys(DATED, "daily") | dict.fromkeys(WINDOWS, "meters")
QUERIES = STEADY | HEAVY | SMALL | WINDOWS | PROGRAMS | BAD | DATED | STATEMENTS | TABLE_READS | {
    "books": Query(
        """SELECT lot, depot, count(*) AS n, sum(kg * units) AS fare, max(tag) AS tag
        FROM trips JOIN books ON trips.id % 1000 = books.units GROUP BY ALL""",
        EXACT,
    ),
    "rates": Query(
        """SELECT lot, truck, sum(kg * cents) AS fare, min(note) AS note
        FROM trips JOIN rates ON trips.id % 2000 = rates.class GROUP BY ALL""",
        EXACT,
    ),
    "crates": Query("SELECT lot, tag, count(*) AS n, sum(units) AS units FROM crates GROUP BY ALL", EXACT),
    "aging": Query("SELECT lot, tag, count(*) AS n, sum(units) AS units FROM aging GROUP BY ALL", EXACT),
    "lake": Query("SELECT lot, tag, count(*) AS n, sum(units) AS units FROM lake GROUP BY ALL", EXACT),
    "stock": Query("SELECT lot, tag, count(*) AS n, sum(units) AS units FROM stock GROUP BY ALL", EXACT),
    "cargo": Query(DATED["date"].sql.replace("daily", "cargo"), EXACT),
    "till": Query(
        """SELECT lot::INT AS lot, tag, count(*) AS n, sum(units) AS units, max(memo) AS memo
        FROM {till} GROUP BY ALL""",
        EXACT,
    ),
    "night": Query("SELECT {salt} AS night, count(*) AS n FROM trips", EXACT),
    # A manifest has the columns' names, so this one is too long for the ledger and becomes a file.
    "long manifest": Query(
        f"SELECT note, kg + {{salt}} AS {LONG_NAME} FROM trips ORDER BY note", EXACT | in_order("note")
    ),
    "parcels' extremes": Query(
        """SELECT parcel, count(*) + {salt} AS n, max(if(units % 3 > 0, md5(id::TEXT), NULL)) AS tag,
        min(hash(id, {salt})) AS least, arg_max(md5(label || id), hash(id)) AS label FROM scans GROUP BY parcel""",
        EXACT,
    ),
    "orphan": Query('SELECT count(*) AS n FROM "{input}"', {}),
    "gates": Query("SELECT lot, tag, count(*) AS n, sum(units) AS units FROM gates GROUP BY ALL", EXACT),
    "tolls": Query("SELECT gate, sum(cents) + {salt} AS cents FROM tolls GROUP BY gate", EXACT),
    "reader": Query('SELECT note, kg, rank() OVER (PARTITION BY n ORDER BY note) AS place FROM "{parent}"', EXACT),
    "feed": Query("SELECT lot, tag, count(*) AS n, sum(units) AS units FROM feed GROUP BY ALL", EXACT),
    "day": Query("SELECT lot, tag, count(*) AS n, sum(units) AS units FROM days WHERE day = {day} GROUP BY ALL", EXACT),
}  # fmt: skip


def sql_of(ask):
    """An ask is a query's name and its parameters, as the history has them."""
    return QUERIES[ask["query"]].sql.format(**ask)


def job_of(ask):
    """What `braid submit` is given."""
    query = QUERIES[ask["query"]]
    program = [arg.replace("SALT", str(ask["salt"])) for arg in query.program]
    return program or [query.statement.format(**ask) or sql_of(ask)]


class Oracle:
    """Judges downloaded files against a run's input. Files are in received/, under their SHA-256."""

    def __init__(self, folder):
        self.folder = Path(folder)
        self.db = duckdb.connect(config={"threads": 1})
        for table in {path.name for path in self.folder.glob("world/data/*/*")}:
            files = f"read_parquet('{self.folder}/world/data/*/{table}/*.parquet', filename = true)"
            if table == "trips":
                self.db.execute(f"CREATE TABLE all_trips AS SELECT *, parse_path(filename)[-3] AS site FROM {files}")
            else:
                self.db.execute(f"CREATE TABLE {table} AS SELECT * EXCLUDE filename FROM {files}")
        for lots in self.folder.glob("world/lots/*"):
            self.db.execute(f"CREATE TABLE all_{lots.name} AS FROM '{lots}/*/*/*.parquet'")

    def read(self, files):
        if files[0].endswith(".csv"):
            return f"read_csv('{self.folder / 'received' / files[0]}', header = true, all_varchar = true)"
        if files[0].endswith(".jsonl"):
            return f"read_json('{self.folder / 'received' / files[0]}', format = 'newline_delimited')"
        return f"read_parquet({[str(self.folder / 'received' / name) for name in files]}, hive_partitioning = false)"

    def types(self, rows):
        """Parquet has no integer of 128 bits. A decimal of 38 digits holds a sum of integers exactly."""
        return [str(kind).replace("HUGEINT", "DECIMAL(38,0)") for kind in self.db.sql(f"FROM {rows}").types]

    def count(self, files):
        return self.db.execute(f"SELECT count(*) FROM {self.read(files)}").fetchall()[0][0]

    def lots_in(self, files):
        return {lot for (lot,) in self.db.execute(f"SELECT DISTINCT lot FROM {self.read(files)}").fetchall()}

    def wrongs(self, ask, files, lots=()):
        """Says what is wrong with an output. A table that changes is taken to hold exactly these lots."""
        if ask["query"] in DOOMED:
            return ["an output, though it had to fail"]
        sites = f"site NOT IN {['', *ask.get('without', [])]}"
        self.db.execute(
            f"CREATE OR REPLACE VIEW trips AS SELECT * EXCLUDE (filename, site) FROM all_trips WHERE {sites}"
        )
        if table := CHANGING.get(ask["query"]):
            self.db.execute(f"CREATE OR REPLACE VIEW {table} AS FROM all_{table} WHERE lot IN {sorted(lots)}")
        if "table" in ask:
            self.db.execute(f"CREATE OR REPLACE VIEW {ask['table']} AS {MODEL.format(lot=min(lots, default=0))}")
        if "till" in ask:
            lots, memos = [lot for lot, *_ in ask["rows"]], [lot for lot, _, has_memo in ask["rows"] if has_memo]
            rows = f"SELECT *, if(lot IN {[0, *memos]}, 'm' || units, NULL) AS memo FROM all_till WHERE lot IN {lots}"
            self.db.execute(f"CREATE OR REPLACE VIEW {ask['till']} AS {rows}")
        if "parent" in ask:
            self.db.execute(f'CREATE OR REPLACE VIEW "{ask["parent"]}" AS {ROLLUP.format(**ask)}')
        if "source" in ask:
            self.db.execute(f'CREATE OR REPLACE VIEW "{ask["source"]}" AS {DATED["date"].sql.format(**ask)}')
        self.db.execute(f"CREATE OR REPLACE TABLE want AS {sql_of(ask)}")
        columns = self.db.sql(f"FROM {self.read(files)}").columns
        if columns != self.db.sql("FROM want").columns:
            return [f"the columns {columns}"]
        wanted = self.types("want")
        for name in files if not files[0].endswith((".csv", ".jsonl")) else []:
            types = self.types(self.read([name]))
            is_widened = ask["query"] == "gates" and types == ["BIGINT", *wanted[1:]]  # By an attached CSV file.
            if types != wanted and not is_widened:
                return [f"the types {types}, and not {wanted}"]
        self.db.execute(f"CREATE OR REPLACE TABLE got AS FROM want LIMIT 0; INSERT INTO got FROM {self.read(files)}")
        found = {what: self.db.execute(sql).fetchall() for what, sql in QUERIES[ask["query"]].rule.items()}
        return [f"{len(rows)} {what}, such as {rows[0]}" for what, rows in found.items() if rows]
