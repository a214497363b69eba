"""The queries, and what makes an answer to each right. The oracle is DuckDB on one machine."""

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
        WHERE NOT coalesce(abs(got.total - want.total) <= 1e-9 * abs(want.total), false)"""
}
ANY_TRIPS = {
    "rows doubled or invented": "FROM got EXCEPT ALL SELECT id, depot, note FROM trips",
    "wrong counts": "SELECT count(*) FROM got HAVING count(*) <> (SELECT count(*) FROM want)",
}


@dataclass(frozen=True)
class Query:
    sql: str  # {salt} makes the outputs of two jobs differ, so that a mix of them shows
    rule: dict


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
QUERIES = STEADY | {
    "tolls": Query("SELECT gate, sum(cents) + {salt} AS cents FROM tolls GROUP BY gate", EXACT),
    "reader": Query('SELECT note, kg, rank() OVER (PARTITION BY n ORDER BY note) AS place FROM "{parent}"', EXACT),
    "feed": Query("SELECT lot, tag, count(*) AS n, sum(units) AS units FROM feed GROUP BY ALL", EXACT),
    "day": Query("SELECT lot, tag, count(*) AS n, sum(units) AS units FROM days WHERE day = {day} GROUP BY ALL", EXACT),
}


def sql_of(ask):
    """An ask is a query's name and its parameters, as the history has them."""
    return QUERIES[ask["query"]].sql.format(**ask)


class Oracle:
    """Judges downloaded files against a run's input. Files are in received/, under their SHA-256."""

    def __init__(self, folder):
        self.folder = Path(folder)
        self.db = duckdb.connect(config={"threads": 1})
        for table in {path.name for path in self.folder.glob("world/data/*/*")}:
            self.db.execute(f"CREATE TABLE {table} AS FROM '{self.folder}/world/data/*/{table}/*.parquet'")
        for lots in self.folder.glob("world/lots/*"):
            self.db.execute(f"CREATE TABLE all_{lots.name} AS FROM '{lots}/*/*/*.parquet'")

    def read(self, files):
        return f"read_parquet({[str(self.folder / 'received' / name) for name in files]}, hive_partitioning = false)"

    def lots_in(self, files):
        return {lot for (lot,) in self.db.execute(f"SELECT DISTINCT lot FROM {self.read(files)}").fetchall()}

    def wrongs(self, ask, files, lots=()):
        """Says what is wrong with an output. A table that changes is taken to hold exactly these lots."""
        if table := {"feed": "feed", "day": "days"}.get(ask["query"]):
            self.db.execute(f"CREATE OR REPLACE VIEW {table} AS FROM all_{table} WHERE lot IN {sorted(lots)}")
        if "parent" in ask:
            self.db.execute(f'CREATE OR REPLACE VIEW "{ask["parent"]}" AS {ROLLUP.format(**ask)}')
        self.db.execute(f"CREATE OR REPLACE TABLE want AS {sql_of(ask)}")
        columns = self.db.sql(f"FROM {self.read(files)}").columns
        if columns != self.db.sql("FROM want").columns:
            return [f"the columns {columns}"]
        self.db.execute(f"CREATE OR REPLACE TABLE got AS FROM want LIMIT 0; INSERT INTO got FROM {self.read(files)}")
        found = {what: self.db.execute(sql).fetchall() for what, sql in QUERIES[ask["query"]].rule.items()}
        return [f"{len(rows)} {what}, such as {rows[0]}" for what, rows in found.items() if rows]
