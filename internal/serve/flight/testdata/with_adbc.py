"""Each argument names one part of flight_test.go's test."""
import contextlib
import datetime
import decimal
import itertools
import json
import os
import subprocess
import sys
import threading
import time
import uuid
from pathlib import Path

import duckdb
import pandas
import polars
import pyarrow
import yaml
from adbc_driver_flightsql import dbapi

ROWS = 1_000_000
WIDE = "SELECT n, repeat(text, 20) AS text FROM big"  # more than the driver reads ahead
AS_IN_DUCKDB = """true, 1::TINYINT, 2::SMALLINT, 3::INT, -4::BIGINT, 255::UTINYINT, 18446744073709551615::UBIGINT, 0.5::FLOAT, 0.1::DOUBLE,
    -1.25::DECIMAL(4,2), 1.5::DECIMAL(38,10), 10::HUGEINT * 9223372036854775807, 'zürich', '\\x00\\xFF'::BLOB, DATE '2027-01-04', TIME '03:04:05.000006',
    TIMESTAMP '2027-01-04 03:04:05.000006', TIMESTAMP_NS '2027-01-04 03:04:05.000000007', TIMESTAMP_S '2027-01-04 03:04:05',
    TIMESTAMPTZ '2027-01-04 20:00+00', INTERVAL '1 month 2 days 3 microseconds', '00000000-0000-0000-0000-000000000005'::UUID, '{"a": 1}'::JSON,
    [1, NULL], [[1.5], []], [1, 2]::INT[2], {'a': 'b', 'c': [DATE '2027-01-04']}, MAP {'k': 1}, 'y'::ENUM('x', 'y'), ['y'::ENUM('x', 'y')],
    [7::HUGEINT]"""


def braid(*words):
    return subprocess.check_output(["braid", *words], text=True)


def connect(token=None, **headers):
    return dbapi.connect(os.environ["BRAID_FLIGHT_URI"], autocommit=True, db_kwargs={
        **json.loads(os.environ["BRAID_FLIGHT_OPTIONS"]),
        **({"adbc.flight.sql.authorization_header": "Bearer " + token} if token else {}),
        **{"adbc.flight.sql.rpc.call_header.braid-" + name.replace("_", "-"): value for name, value in headers.items()}})


def table(sql, **settings):
    with connect(**settings) as connection, connection.cursor() as cursor:
        return cursor.execute(sql).fetch_arrow_table()


def same(got, want):
    assert got == want, f"\ngot  {got!r}\nwant {want!r}"


@contextlib.contextmanager
def raises(text):
    try:
        yield
    except (dbapi.Error, OSError, ValueError, polars.exceptions.ComputeError) as error:
        assert text in str(error), error
    else:
        raise AssertionError(f"no error with {text}")


def frames():
    table("CREATE TABLE big AS SELECT n, md5(n::TEXT) AS text FROM raw ORDER BY n")
    jobs = braid("jobs", "--json").count("\n")
    with connect() as connection:
        want = duckdb.sql(f"SELECT range AS n, md5(n::TEXT) AS text FROM range({ROWS})").pl()
        assert polars.read_database("FROM big", connection).equals(want)
        same(pandas.read_sql("SELECT n FROM big WHERE n % 7 = 3 LIMIT 2", connection).n.tolist(), [3, 10])
        with connection.cursor() as cursor:
            same(duckdb.from_arrow(cursor.execute("FROM big").fetch_record_batch()).sum("n").fetchall(), [(sum(range(ROWS)),)])
        same(polars.read_database("FROM big WHERE n < 0", connection).schema, want.schema)
        same(braid("jobs", "--json").count("\n"), jobs)
        same(polars.read_database("SELECT sum(n) FROM raw", connection).item(), sum(range(ROWS)))
    same(table("SELECT repeat(text, 1000) FROM big LIMIT 3000").num_rows, 3000)  # one of DuckDB's chunks would be too large a message


def types():
    duckdb.sql("SET TimeZone = 'UTC'")
    for columns, rest in itertools.product((AS_IN_DUCKDB, "union_value(i := n)::UNION(i INT, s TEXT)"), ("WHERE n < 9000", "WHERE n < 0")):
        got, want = (read(f"SELECT {columns} FROM {source} {rest} ORDER BY n") for read, source in
                     ((table, "raw"), (lambda sql: duckdb.sql(sql).to_arrow_table(), "range(9000) t(n)")))
        got.validate(full=True)
        for ours, theirs in zip(got.columns, want.columns, strict=True):
            same((ours.type, ours.to_pylist()), (theirs.type, theirs.to_pylist()))
    as_text = {"UHUGEINT": str(2**128 - 1), "TIMETZ": "03:04:05+02", "BIT": "101", "BIGNUM": str(10**50)}
    for kind, text in as_text.items():
        same(table(f"SELECT if(n = 0, '{text}'::{kind}, NULL) FROM big LIMIT 2")[0].to_pylist(), [text, None])
    same(table("SELECT {'a': n}::VARIANT FROM big LIMIT 1")[0].to_pylist(), ['{"a":0}'])
    with raises("DECIMAL(38,0)"):
        table(f"SELECT {2**127 - 1}::HUGEINT FROM big LIMIT 1")


def settings():
    got = table("SELECT TIMESTAMPTZ '2027-01-04 20:00+00' + to_seconds(n) AS seen, day(seen) FROM big LIMIT 1", time_zone="Asia/Tokyo")
    same((got[0].type.tz, got[1].to_pylist()), ("Asia/Tokyo", [5]))
    with connect() as connection, connection.cursor() as cursor:
        cursor.executescript("CREATE SCHEMA mart")
        cursor.executescript("CREATE VIEW mart.one AS FROM big LIMIT 1")
        with raises("run this as a query"):
            cursor.executescript("FROM big")
    same(table("FROM one", search_path="other, mart").num_rows, 1)
    with raises("cannot heed"):
        table("FROM big", timezone="Asia/Tokyo")
    table("CREATE TABLE some_days AS FROM pending", allow_partial="true")
    with raises("this result is partial"):
        table("FROM some_days")
    assert b"partial" in table("FROM some_days", allow_partial="true").schema.metadata[b"braid.warnings"]


def add_user(name, role):
    path = Path(os.environ["BRAID_PROFILE"]).with_name(name + ".yaml")
    braid("user", "add", name, "--roles", role, "--out", str(path))
    return yaml.safe_load(path.read_text())["token"]


def rights():
    with raises("unknown or revoked"):
        table("FROM big LIMIT 1", token="mistyped")
    with raises('lacks the role "submit"'):
        table("FROM big LIMIT 1", token=add_user("reader", "read"))
    cursor = connect(add_user("ada", "submit")).cursor()
    with raises("admin"):
        cursor.execute("DROP TABLE big")
    cursor.execute(WIDE)
    braid("user", "revoke", "ada")
    with raises("unknown or revoked"):
        cursor.fetch_arrow_table()
    end_without_closing()


def end_without_closing():
    """Closing a cursor closes its prepared statement, which is one more call that would fail."""
    print("ok", flush=True)
    os._exit(0)


def wait_for_job(state):
    while not any(job["sql"] == "FROM pending" and job["state"] == state for job in map(json.loads, braid("jobs", "--json").splitlines())):
        time.sleep(0.1)


def errors():
    with raises("nowhere does not exist"):
        table("FROM nowhere")
    with raises("Could not convert"):
        table("SELECT text::INT FROM big")
    with connect() as connection:
        with raises("a late row"):
            polars.read_database(f"SELECT if(n < {ROWS - 1}, n, error('a late row')) FROM big", connection)
        with connection.cursor() as cursor, raises("has 2 parameters"):
            cursor.execute("FROM big WHERE n = $2", [1])
        with connection.cursor() as cursor:
            same(cursor.execute(WIDE).fetchone()[0], 0)  # and leaves the rest
        with connection.cursor() as cursor, raises("ancel"):
            threading.Thread(target=lambda: (wait_for_job("waiting"), cursor.adbc_cancel()), daemon=True).start()
            cursor.execute("FROM pending")
        wait_for_job("cancelled")


def writes():
    table("CREATE TABLE once AS SELECT 0 AS k WHERE false")
    with connect() as connection, connection.cursor() as cursor:
        tickets, _ = cursor.adbc_execute_partitions("INSERT INTO once VALUES (1)")
        same(table("FROM once").num_rows, 1)
        for _ in range(2):
            cursor.adbc_read_partition(tickets[0])
            cursor.fetchall()
        same(table("FROM once").num_rows, 1)


def parameters():
    values = [None, True, -2**63, 0.1, float("-inf"), "it's ? $1\0", b"\x00\xff", decimal.Decimal("-0.00125"), datetime.date(1, 2, 3), datetime.time(3, 4, 5, 6),
              datetime.datetime(1969, 1, 4, 3, 4, 5, 6), datetime.datetime(2027, 1, 4, 20, tzinfo=datetime.UTC), [1, None], [["a"], []], uuid.UUID(int=5)]
    with connect() as connection, connection.cursor() as cursor:
        same(list(cursor.execute("SELECT " + ", ".join(f"? AS c{i}" for i in range(len(values))), values).fetchone()), values[:-1] + [str(values[-1])])
        for bound in 3, 2.5:  # the same prepared statement, with another value
            same(cursor.execute("SELECT count(*), '?' FROM raw WHERE n < ? -- ?", [bound]).fetchall(), [(3, "?")])
        same(cursor.execute("SELECT sum(n) + $2 FROM raw WHERE n = ANY($1) AND n > $2", [[1, 2, 4], 1]).fetchall(), [(7,)])
        with raises("no parameter of the type"):
            cursor.execute("SELECT ?", [{"a": 1}])

        cursor.execute("CREATE TABLE bound (k BIGINT, note TEXT)")
        cursor.executemany("INSERT INTO bound (k, note) VALUES (?, ?);", [(k, "x" * 1000) for k in range(300)])
        same((cursor.rowcount, braid("jobs", "--json").count('"statement":"INSERT"') < 9), (300, True))
        with raises("too large"):
            cursor.executemany("INSERT INTO bound VALUES (?, ?)", [(0, "x" * 1000)] * 5000)
        with raises("first 1 rows of values took effect"):
            cursor.executemany("UPDATE bound SET k = ?::INT WHERE k <= 0", [("-1",), ("x",)])
        same(cursor.execute("SELECT count(*), sum(k) FROM bound").fetchall(), [(300, 299 * 150 - 1)])

        cursor.execute("CREATE TABLE numbered AS SELECT 1 AS k, NULL::TIME_NS AS seen, NULL::TEXT AS rate")
        cursor.execute("CREATE MACRO next_k() AS (SELECT max(k) + 1 FROM numbered)")
        rows = {"seen": pyarrow.array([3723123456789, 1000], pyarrow.time64("ns")), "rate": [decimal.Decimal("0.25"), None]}
        cursor.executemany("INSERT INTO numbered VALUES (next_k(), ?, ?)", pyarrow.table(rows))
        same(cursor.execute("SELECT k, seen::TEXT, rate FROM numbered WHERE k > 1 ORDER BY k").fetchall(),
             [(2, "01:02:03.123456789", "0.25"), (3, "00:00:00.000001", None)])
        cursor.execute("INSERT INTO numbered (k) VALUES (?)", pyarrow.record_batch({"k": [9]}))
        with raises("no new values"):
            cursor.execute("INSERT INTO numbered (k) VALUES (?)", pyarrow.record_batch({"k": [9]})[:0])

        same(cursor.adbc_execute_schema("SELECT k, [note] AS notes FROM bound").types, table("SELECT k, [note] FROM bound").schema.types)
        same(connection.adbc_get_table_schema("bound").names, ["k", "note"])
        same(connection.adbc_get_info()["vendor_name"], "braid")
        (database,) = connection.adbc_get_objects(table_name_filter="b_un%").read_all().to_pylist()
        same([(schema["db_schema_name"], found["table_name"], [column["column_name"] for column in found["table_columns"]])
              for schema in database["catalog_db_schemas"] for found in schema["db_schema_tables"]], [("public", "bound", ["k", "note"])])


def interrupted():
    with connect() as connection, connection.cursor() as cursor:
        cursor.execute(WIDE)
        print("reading", flush=True)
        sys.stdin.read()
        with raises("navailable"):
            cursor.fetch_arrow_table()
        end_without_closing()


globals()[sys.argv[1]]()
print("ok")
