"""Writes the files in avro/ with fastavro, which shares no code with braid's reader. It needs cramjam and backports.zstd too."""

import datetime as dt
import uuid
from decimal import Decimal
from pathlib import Path

import fastavro


def record(name, /, **fields):
    return {"type": "record", "name": name, "fields": [{"name": key, "type": value} for key, value in fields.items()]}


def logical(base, name, **more):
    return {"type": base, "logicalType": name, **more}


def write(name, fields, *rows, marker=b"0123456789abcdef", **options):
    with (Path(__file__).parent / "avro" / f"{name}.avro").open("wb") as file:
        records = [dict(zip(fields, row, strict=True)) for row in rows]
        fastavro.writer(file, record("freight.Row", **fields), records, sync_marker=marker, **options)


def nullable(**fields):
    return {name: ["null", typ] for name, typ in fields.items()}


for codec in ("null", "deflate", "snappy", "zstandard", "xz"):
    write(codec, {"n": "long", "city": "string"}, (1, "Köln"), (2**53 + 1, "Lyon"), codec=codec, sync_interval=1)
write("plain", nullable(b="boolean", i="int", f="float", d="double", y="bytes", e={"type": "enum", "name": "E", "symbols": ["A", "B"]},
                        u={**logical("fixed", "uuid", size=16), "name": "U"}, s=logical("string", "uuid")) | {"z": "null"},
      (True, -2**31, -0.1, float("nan"), b"\0\xff", "B", uuid.UUID(int=2**127 + 2**63 + 5).bytes, uuid.UUID(int=7), None), [None] * 9)
moment = dt.datetime(1969, 12, 31, 23, 59, 58, 123000)
write("times", nullable(d=logical("int", "date"), tm=logical("int", "time-millis"), tu=logical("long", "time-micros"),
                        zm=logical("long", "timestamp-millis"), zu=logical("long", "timestamp-micros"), zn=logical("long", "timestamp-nanos"),
                        lm=logical("long", "local-timestamp-millis"), ln=logical("long", "local-timestamp-nanos")),
      (moment.date(), moment.time(), moment.time(), moment.replace(tzinfo=dt.UTC), moment.replace(tzinfo=dt.UTC), 1, moment, 1))
write("decimals", {"a": logical("bytes", "decimal", precision=4, scale=2), "b": {**logical("fixed", "decimal", precision=38, scale=1, size=16), "name": "D"}},
      (Decimal("-99.99"), Decimal("-" + "9" * 37 + ".9")), (Decimal("1.28"), Decimal("922337203685477580.8")), (Decimal(0), Decimal("-0.1")))
write("nested", {"s": ["null", record("Stop", at=logical("int", "date"), tags={"type": "array", "items": ["string", "null"]})],
                 "l": {"type": "array", "items": "Stop"}, "m": {"type": "map", "values": ["null", "long", "string"]}},
      ({"at": 1, "tags": ["x", None]}, [{"at": 2, "tags": []}, {"at": 3, "tags": ["y"]}], {"b": "t", "a": 1, "c": None}), (None, [], {}))
write("no-rows", {"n": "long"})
write("recursive", {"next": ["null", "Row"]}, [None])
write("two-records", {"u": [record("A", x="int"), record("B", x="int")]}, [{"x": 1}])
write("namesakes", {"s": record("S", a="int", A="int")}, [{"a": 1, "A": 2}])
write("far", {"t": logical("long", "timestamp-millis")}, [0], [2**63 - 1])
write("legacy", {"d": logical("int", "date")}, [-719164], metadata={"org.apache.spark.version": "3.5.3", "org.apache.spark.legacyDateTime": ""})
for branches in (["long", "string"], ["long", "double", "string"], ["long", "string", "double"], ["int", "string"], ["long", "double"], ["double", "long"]):
    values = {"int": 4, "long": 5, "double": 1.5, "string": "off"}
    write("-".join(branches), {"v": branches}, *([(branch, values[branch])] for branch in branches))
write("string", {"v": "string"}, ["on"])
scan, payment, kind = record("Scan", kg="long"), record("Payment", card="string"), {"type": "enum", "name": "Kind", "symbols": ["lost"]}
events = [("freight.Scan", {"kg": 7})], [("freight.Payment", {"card": "x"})], [("freight.Kind", "lost")], [("string", "lost")], [None]
write("events", {"u": ["null", scan, payment, kind, "string"]}, *events)
write("events-reordered", {"first": scan, "u": [payment, "Scan"]}, [{"kg": 1}, ("freight.Scan", {"kg": 8})])
write("bignumeric", {"price": logical("bytes", "decimal", precision=77, scale=38)}, [Decimal("-12.5")], [Decimal(3)])
