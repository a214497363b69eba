"""The rows that Spark and braid are both asked about, and the form in which their answers are compared."""

import datetime as dt
import decimal
import hashlib
import json
import random
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

HERE = Path(__file__).parent


def events():
    """The table of the first twenty queries."""
    draw, count = random.Random(1), 2000
    return {
        "id": range(count), "ts": pa.array([dt.datetime(2027, 1, 1) + dt.timedelta(minutes=7 * i) for i in range(count)], pa.timestamp("us")),
        "depot": [draw.choice(["ham-01", "lag-02", "osa-03", None]) for _ in range(count)], "customer": [draw.randrange(50) for _ in range(count)],
        "kg": [draw.uniform(1, 90) for _ in range(count)], "tags": [draw.sample("abcdef", draw.randrange(4)) for _ in range(count)],
        "route": [draw.choice(["HAM-LOS-OSA", "LOS-OSA"]) for _ in range(count)],
        "note": [f"ref {draw.randrange(999)} door {draw.randrange(9)}" for _ in range(count)], "payload": [f'{{"t":{draw.randrange(30)}}}' for _ in range(count)],
    }


def orders():
    """Each column has NULLs and awkward values."""
    draw, count = random.Random(2), 40

    def some(values, typ=None):
        return pa.array([None if draw.random() < 0.12 else draw.choice(values) for _ in range(count)], typ)

    times = [dt.datetime(2026, 12, 25) + dt.timedelta(seconds=draw.randrange(100 * 86400), milliseconds=draw.choice([0, 250, 999])) for _ in range(count)]
    days = [dt.date(2027, 1, 31), dt.date(2028, 2, 29), dt.date(2027, 1, 3), dt.date(2026, 12, 28), dt.date(2027, 3, 14), dt.date(2027, 11, 30)]
    return {
        "id": range(count), "customer": some(range(8), pa.int32()), "qty": some(range(-7, 12)),
        "weight": some([1.005, 2.675, -2.5, 0.0, 3.5, 17.25, 1234.5678, -0.499, 0.5]),
        "price": some([decimal.Decimal(n) / 100 for n in (0, 250, -1999, 12345, 50, 99999, 1)], pa.decimal128(9, 2)),
        "status": some(["new", "Paid", "paid in full", "", " late ", "50%_off", "zürich's", "a.b.c"]), "code": some(["7", "42", "007", "-3", " 5"]),
        "dirty": some(["1.5", "x", "12", "", "1e2", "2027-01-05", "true"]), "paid": some([True, False]), "day": some(days), "dt": some([str(day) for day in days]),
        "placed": some(times, pa.timestamp("us", "UTC")), "shipped": some(times, pa.timestamp("us")),
        "items": some([[], [3, 1, 2], [5, None, 5], [0]], pa.list_(pa.int64())), "labels": some([[], ["b", "a"], ["x", None, "x"]]),
        "attrs": some([[], [("size", 2)], [("size", None), ("floor", 7)]], pa.map_(pa.string(), pa.int64())),
        "address": some([{"city": "Kiel", "zip": 24103}, {"city": None, "zip": 1}]),
        "doc": some(['{"a": {"b": [1, 2.5]}, "s": "x\\ny", "n": null}', '{"a": 1, "s": true}', "broken", "[]"]),
    }


def write(folder):
    """Gives each table's file."""
    files = {name: f"{folder}/{name}.parquet" for name in ("ev", "orders")}
    for path, columns in zip(files.values(), (events(), orders())):
        pq.write_table(pa.table(columns), path)
    return files


def plain(value):
    """Numbers keep twelve digits, since the order of a sum differs. A whole number equals the same float, but no text."""
    match value:
        case bool() | None | str():
            return value
        case int() | float() | decimal.Decimal():
            return int(value) if value % 1 == 0 else float(f"{value:.12g}")
        case dt.datetime():
            return f"timestamp {value.replace(tzinfo=None)}"
        case dt.date():
            return f"date {value}"
        case dict():
            return {key: plain(each) for key, each in value.items()}
    return [plain(each) for each in value]


def summary(table, query):
    """A long answer is kept as its first rows and a hash of all."""
    rows = [repr([plain(value) for value in row]) for row in zip(*(column.to_pylist() for column in table.columns))]
    if not query.endswith("-- in order"):
        rows.sort()
    return {"count": len(rows), "sha256": hashlib.sha256("\n".join(rows).encode()).hexdigest()[:16], "rows": rows[:40]}


def queries():
    return [line for line in (HERE / "queries.sql").read_text().splitlines() if line and not line.startswith("--")]


def answers():
    return {answer["query"]: answer for answer in map(json.loads, (HERE / "answers.jsonl").read_text().splitlines())}
