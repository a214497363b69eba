"""Writes the Parquet files in noted/, whose footers say what their values mean. Run it in this folder.

Pyarrow writes them all. Spark's notes are imitated: those of the old calendar are as Spark 3.5.3 writes them.
"""

import json
import struct
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

FOLDER = Path("noted")
LATE = 1799105400 * 10**6  # 2027-01-04 23:30:00
YEAR_1000, YEAR_1850, YEAR_1582, TODAY = -354280, -43829, -141427, 20822
MICROS_A_DAY = 86400 * 10**6
INSTANT = pa.timestamp("us", "UTC")


def write(name: str, values: pa.Array, notes: dict[str, str], int96: bool = False, arrow: bool = False) -> None:
    rows = pa.table({"n": [1] * len(values), "x": values})
    with pq.ParquetWriter(FOLDER / f"{name}.parquet", rows.schema, use_deprecated_int96_timestamps=int96, store_schema=arrow) as file:
        file.write_table(rows)
        file.add_key_value_metadata(notes)


def spark(version: str, *marks: str, zone: str = "") -> dict[str, str]:
    notes = {"org.apache.spark.version": version} | {f"org.apache.spark.{mark}": "" for mark in marks}
    return notes | ({"org.apache.spark.timeZone": zone} if zone else {})


def spark_type(of_x: object) -> dict[str, str]:
    fields = [{"name": "n", "type": "long", "metadata": {"comment": "interval"}}, {"name": "x", "type": of_x}]
    return {"org.apache.spark.sql.parquet.row.metadata": json.dumps({"type": "struct", "fields": fields})}


def in_footer(name: str, old: bytes, new: bytes) -> None:
    path = FOLDER / f"{name}.parquet"
    data = path.read_bytes()
    start = len(data) - 8 - struct.unpack("<I", data[-8:-4])[0]
    footer = data[start:-8].replace(old, new)
    path.write_bytes(data[:start] + footer + struct.pack("<I", len(footer)) + b"PAR1")


FOLDER.mkdir(exist_ok=True)
old_date, old_time = pa.array([TODAY, YEAR_1000], pa.date32()), pa.array([YEAR_1850 * MICROS_A_DAY], INSTANT)
write("legacy-date", old_date, spark("3.5.3", "legacyDateTime", zone="UTC"))
write("corrected-date", old_date, spark("3.5.3"))
write("spark2-date", old_date, spark("2.4.8"))
write("hive-date", old_date, {"writer.date.proleptic": "false"})
write("spark2-recent", pa.array([TODAY, YEAR_1582], pa.date32()), spark("2.4.8"))
deep = pa.map_(pa.string(), pa.list_(pa.struct([("k", pa.int32()), ("d", pa.date32())])))
write("spark2-nested", pa.array([[("a", [{"k": 1, "d": TODAY}, {"k": 2, "d": YEAR_1000}])]], deep), spark("2.4.8"))
write("spark2-nested-recent", pa.array([[("a", [{"k": 1, "d": TODAY}])]], deep), spark("2.4.8"))
write("legacy-time", old_time, spark("3.5.3", "legacyDateTime", zone="Europe/Berlin"))
write("legacy-time-utc", old_time, spark("3.5.3", "legacyDateTime", zone="UTC"))
write("legacy-int96", old_time, spark("3.5.3", "legacyINT96", zone="Europe/Berlin"), int96=True)
write("spark30-int96", old_time, spark("3.0.3"), int96=True)
write("corrected-int96", old_time, spark("3.5.3", "legacyDateTime"), int96=True)

write("int96", pa.array([LATE], INSTANT), spark("3.5.3"), int96=True)
write("int96-nested", pa.array([[{"t": LATE}]], pa.list_(pa.struct([("t", INSTANT)]))), spark("3.5.3"), int96=True)
write("int96-arrow", pa.array([LATE], INSTANT), {}, int96=True, arrow=True)
write("int96-clock", pa.array([LATE], pa.timestamp("us")), {}, int96=True, arrow=True)
write("int96-impala", pa.array([LATE], pa.timestamp("us")), {}, int96=True)
in_footer("int96-impala", b"parquet-cpp-arrow", b"impala version 3.")
write("int96-far", pa.array([-250_000_000_000 * 10**6], INSTANT), {}, int96=True)
write("nanoseconds", pa.array([LATE * 1000 + 123456789], pa.timestamp("ns", "UTC")), {})

write("interval", pa.array([93784000000]), spark_type("interval day to second"))
write("interval-nested", pa.array([[14]]), spark_type({"type": "array", "elementType": "interval year to month"}))
write("period", pa.array([684]), {"pandas": json.dumps({"columns": [{"field_name": "x", "numpy_type": "period[M]"}]})})
period = pa.field("item", pa.int64(), metadata={"ARROW:extension:name": "pandas.period"})
write("period-nested", pa.array([[684]], pa.list_(period)), {}, arrow=True)
write("lone-struct", pa.array([[1, 2]]), {})
in_footer("lone-struct", b"\x04list", b"\x05array")
shipments = {"kind": "range", "name": "shipment", "start": 7, "stop": 9, "step": 1}
write("range-index", pa.array([70, 80]), {"pandas": json.dumps({"index_columns": [shipments]})})
