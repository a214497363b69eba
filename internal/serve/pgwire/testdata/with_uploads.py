"""pandas, Polars and psycopg's COPY write frames, and read them back."""
import sys
import warnings

import adbc_driver_postgresql.dbapi as adbc
import pandas
import polars
import psycopg
import pyarrow
import sqlalchemy
from expect import *

warnings.simplefilter("error", UserWarning)
way = sys.argv[1]
other = psycopg.connect(autocommit=True)
rows = lambda query: other.execute(query).fetchall()


def frame_of(start, count):
    ids = range(start, start + count)
    return pandas.DataFrame({
        "id": ids,
        "Kg": [None if i % 3 == 1 else i / 7 for i in ids],
        "note": [[None, "it's \"so\", \\N", "", "{a,b}", "2.5", "\\x00ff", "grü\u00a0ße\n\t<😀>"][i % 7] for i in ids],
        "late": [i % 2 == 0 for i in ids],
        "seen": [pandas.NaT if i % 5 == 2 else pandas.Timestamp(2027, 1, 4, 3, 4, 5, i) for i in ids],
        "instant": [pandas.Timestamp("2027-01-04 20:00", tz="Asia/Tokyo") + pandas.Timedelta(seconds=i) for i in ids],
        "day": [dt.date(2027, 1, 1 + i % 28) for i in ids],
    })


def has(table, frame):
    want = [tuple(None if pandas.isna(value) else value for value in row) for row in frame.itertuples(index=False)]
    same(rows(f'SELECT id, "Kg", note, late, seen, instant, day FROM {table} ORDER BY id'), want)


def frames(con, **options):
    table = f"Frame_{way}"
    frame_of(0, 9).to_sql(table, con, **options)
    has(table, frame_of(0, 9))
    with raises(ValueError, "already exists"):
        frame_of(0, 1).to_sql(table, con, **options)
    frame_of(9, 5).to_sql(table, con, if_exists="append", **options)
    has(table, frame_of(0, 14))
    frame_of(3, 6000).to_sql(table, con, if_exists="replace", **options)  # which is more than one job's SQL
    has(table, frame_of(3, 6000))
    frame_of(1, 2).to_sql(table, con, if_exists="delete_rows", **options)
    has(table, frame_of(1, 2))
    return table


if way == "psycopg":
    engine = sqlalchemy.create_engine("postgresql+psycopg://")
    table = frames(engine, chunksize=4000)
    frame_of(0, 30).to_sql(table, engine, if_exists="replace", method="multi", chunksize=7, index=False)
    has(table, frame_of(0, 30))
    with raises(Exception, "x"):  # a bad value in the last chunk leaves the table as it was
        frame_of(0, 3).assign(id=["1", "2", "x"]).to_sql(table, engine, if_exists="append", chunksize=1, index=False)
    has(table, frame_of(0, 30))
    frame_of(0, 0).to_sql(table, engine, if_exists="replace")
    same(rows(f"SELECT count(*) FROM {table}"), [(0,)])
elif way == "psycopg2":
    engine = sqlalchemy.create_engine("postgresql+psycopg2://")
    table = frames(engine, method="multi", chunksize=500)
    frame_of(0, 30).to_sql(table, engine, if_exists="replace")
    has(table, frame_of(0, 30))
elif way == "adbc":
    with adbc.connect("postgresql://") as arrow:
        frames(arrow, index=False)
        sent = pyarrow.table({"n": pyarrow.array([1, None], "int16"), "f": pyarrow.array([0.1, float("inf")], "float32"), "raw": [b"\x00\xff", b""],
                              "price": [decimal.Decimal("-1.2501"), None], "sizes": [[1, None], []], "tags": [["a,b", "NULL", "'"], None]})
        with arrow.cursor() as cursor:
            same(cursor.adbc_ingest("typed", sent, mode="create_append"), 2)
        arrow.commit()
    same(rows("SELECT n, f = 0.1::REAL OR isinf(f), raw, price, sizes, tags FROM typed ORDER BY n"),
         [(1, True, b"\x00\xff", decimal.Decimal("-1.2501"), [1, None], ["a,b", "NULL", "'"]), (None, True, b"", None, [], None)])
    polars.DataFrame({"a": [1, 2]}).write_database("from_polars", URI, engine="adbc")
    same(rows("SELECT sum(a) FROM from_polars"), [(3,)])
else:
    other.execute("CREATE TABLE copied (n INT, note TEXT, raw BYTEA, price NUMERIC)")

    def copy(options, data):
        with other.cursor() as cursor, cursor.copy(f"COPY copied FROM STDIN {options}") as copying:
            copying.write(data)

    copy("", "1\ta\\tb\\\\\\101\\x42\t\\\\x00ff\t0.123456789\n2\t\\N\t\\N\t\\N\r\n\\.\n")
    copy("(FORMAT csv, HEADER)", 'n,note,raw,price\r\n3,"",,\r\n4,"a,""b""\r\nc",,1e3')
    for options, data, complaint in [
        ("", "5\tx\n", "row 1 has 2 values"), ("", "5\t\t\t1\n2.5\t\t\t1\n", "not a whole number"), ("", "five\t\t\t1\n", "Could not convert"),
        ("CSV", '5,"x,,\n', "inside quotes"), ("", "5\t\t\t0.0000000001\n", "would be rounded"), ("", b"5\t\xff\t\t1\n", "not UTF-8"),
        ("BINARY", b"5\n", "middle of a row"), ("", "5\t" + "x" * 300_000 + "\t\t1\n", "braid load"),
    ]:
        with raises(psycopg.Error, complaint):
            copy(options, data)
    with raises(KeyError), other.cursor() as cursor, cursor.copy("COPY copied (n) FROM STDIN") as copying:
        copying.write_row([6])
        raise KeyError
    same(rows("FROM copied ORDER BY n"),
         [(1, "a\tb\\AB", b"\x00\xff", decimal.Decimal("0.123456789")), (2, None, None, None), (3, "", None, None), (4, 'a,"b"\r\nc', None, 1000)])
print("ok")
