"""The right answers of `warehouse`: every night's statements, played in plain DuckDB on the files that had been delivered by then."""
import re
from dataclasses import dataclass
from datetime import date
from pathlib import Path

import bound
import judge
import sql
from days import side_by_side
from warehouse_data import ICEBERG, NAMES, SMALL_TABLES, Data
from warehouse_jobs import RAW, Model, with_filters


def on(day: date, query: str) -> str:
    return with_filters(query).replace("$day", f"'{day}'")


def plain_statement(model: Model) -> str:
    """Stores the model's rows in DuckDB. That has neither partitions nor INSERT OVERWRITE, so the latter becomes a DELETE and an INSERT."""
    statement = f"CREATE OR REPLACE TABLE {model.name} AS {model.rows}" if model.write == "{rows}" else model.statement()
    return re.sub(r"INSERT OVERWRITE (\w+) PARTITION \(day = \$day\) (.*)",
                  r"DELETE FROM \1 WHERE day = $day; INSERT INTO \1 SELECT *, $day FROM (\2)", statement, flags=re.DOTALL)


class Rows:
    """Every row that is ever delivered, in a database for each table, since opening thousands of files for each query would take minutes."""

    def __init__(self, data: Data) -> None:
        self.data, self.folder = data, data.root / "oracle"
        self.folder.mkdir()
        side_by_side(self.gather, RAW)

    def gather(self, table: str) -> None:
        deliveries = [delivery for delivery in self.data.deliveries if delivery.table == table and not delivery.resent]
        gone = {file: delivery.night for delivery in deliveries for file in delivery.replaces}
        files = [(str(file.path), delivery.site, delivery.night, gone.get(file, 10**6)) for delivery in deliveries for file in delivery.files]
        partitions = "hive_partitioning = false" if table == ICEBERG else "hive_types = {day: DATE, hour: BIGINT}"
        sql.run(f"""ATTACH '{table}.db' AS kept; CREATE TABLE kept.rows AS SELECT * EXCLUDE filename
            FROM read_parquet({[file[0] for file in files]}, filename = true, {partitions})
            JOIN (VALUES {str(files)[1:-1]}) f(filename, site, since, until) USING (filename)""", self.folder)

    def views(self, query: str, night: int, site: str | None = None) -> str:
        """Defines the raw tables that the query names as that night sees them, at one site or at all."""
        where = f"since <= {night} AND until > {night}" + (f" AND site = '{site}'" if site else "")
        return "".join([f"""ATTACH '{self.folder}/{table}.db' AS all_{table} (READ_ONLY);
                            CREATE TEMP VIEW {table} AS SELECT * EXCLUDE (site, since, until) FROM all_{table}.rows WHERE {where};"""
                        for table in RAW if table in query]
                       + [f"CREATE TEMP VIEW {table} AS FROM '{self.data.root}/data/{NAMES[0]}/{table}/0.parquet';" for table in SMALL_TABLES if table in query])

    def shuffles(self, model: Model, others: list[Model]) -> list[bound.Shuffle]:
        """Measures what the model sends on a cold last night. The models that it reads stand for that night's rows alone."""
        night, day = self.data.nights, self.data.date(self.data.nights)

        def views(query: str, site: str | None) -> str:
            script = ""
            for other in reversed(others):
                if other.name in script + query:
                    rows = f"SELECT *, $day::DATE AS day FROM ({other.rows})" if "PARTITION (day" in other.write else other.adds or other.rows
                    script = f"CREATE TEMP VIEW {other.name} AS {on(day, rows)};{script}"
            return "SET threads = 2;" + self.views(script + query, night, site) + script

        rows = model.adds or model.rows
        return bound.measure(views, NAMES, on(day, rows), [on(day, sent) for sent in ([rows] if model.sends is None else model.sends)], model.stays)


@dataclass
class Answers:
    """One night's tables after its jobs, in the form that judge.difference takes."""

    rows: Rows
    night: int
    models: list[Model]

    def __post_init__(self) -> None:
        self.day, self.database = self.rows.data.date(self.night), self.rows.folder / f"night{self.night}.db"
        self.stored = [model for model in self.models if model.write != "{rows}" or any(other.reads(model.name) for other in self.models)]

    def play(self) -> None:
        """Needs the night before."""
        script = f"ATTACH '{self.database}' AS tonight; USE tonight;"
        if self.night > 1:
            script += f"ATTACH 'night{self.night - 1}.db' AS earlier (READ_ONLY);"
        for model in self.stored:
            if model.create:
                script += (f"CREATE TABLE {model.name} AS FROM earlier.{model.name};" if self.night > 1
                           else model.create.replace("PARTITIONED BY (day)", "") + ";")
            script += plain_statement(model) + ";"
        sql.run(self.rows.views(script, self.night) + on(self.day, script), self.rows.folder)

    def query(self, name: str) -> str:
        model = next(model for model in self.models if model.name == name)
        return f"FROM {name}\n" if model in self.stored else on(self.day, model.rows) + "\n"

    def views(self, query: str) -> str:
        return (f"SET threads = 2; {self.rows.views(query, self.night)} ATTACH '{self.database}' AS tonight (READ_ONLY);"
                + "".join(f"CREATE TEMP VIEW {model.name} AS FROM tonight.{model.name};" for model in self.stored if model.name in query))

    def fault(self, name: str, folder: Path) -> str | None:
        """Says how the output that was fetched to the folder differs from the right one, or returns None."""
        try:
            return judge.difference(self, name, sorted(map(str, folder.glob("*.parquet"))))
        except sql.SQLError as error:
            return f"the check says: {error}"


def plant_wrong_row(folder: Path) -> None:
    """Adds 1 to the second column of one row of a fetched output, which must be a number."""
    part = max(folder.glob("*.parquet"), key=lambda part: part.stat().st_size)
    [_, (column, *_), *_] = sql.run(f"DESCRIBE FROM '{part.name}'", folder)
    sql.run(f"""CREATE TABLE part AS FROM '{part.name}'; UPDATE part SET {column} = {column} + 1 WHERE rowid = (SELECT count(*) // 2 FROM part);
        COPY part TO '{part.name}'""", folder)
