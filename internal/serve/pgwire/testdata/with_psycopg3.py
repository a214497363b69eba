import math, threading, zoneinfo
import psycopg
from expect import *

conn = psycopg.connect()

for binary in False, True:
    same(conn.execute(ALL_ROWS, binary=binary).fetchall(), [EVERY_TYPE, (None,) * len(EVERY_TYPE)])

# Parameters, as text and as binary, come back as they went.
values = EVERY_TYPE[:-1] + (-math.inf, "$1; \\", "", None, decimal.Decimal("0.00000012345"), dt.timedelta(days=-2, seconds=3), [dt.date(2027, 1, 4)],
                            dt.time(3, 4, tzinfo=dt.timezone(dt.timedelta(hours=-2))), 2**100)
for placeholder in "%t", "%b":
    same(conn.execute("SELECT " + ", ".join([placeholder] * len(values)), values).fetchone(), values)
same(conn.execute("SELECT kg FROM crates WHERE port = ANY(%s) AND day = %s", (["kiel", 'a"b'], dt.date(2027, 1, 5)), prepare=True).fetchall(), [(2,)])
same(conn.execute("SELECT %s * 1000", [1000]).fetchone(), (1000000,))  # which psycopg sends as a smallint

# A cursor on the server, COPY, and a stream.
with conn.cursor("server_side") as cursor:
    cursor.execute("SELECT n FROM many WHERE n >= %s ORDER BY n", [10])
    same(cursor.fetchmany(2), [(10,), (11,)])
    cursor.scroll(70000)
    cursor.itersize = 7000
    same([n for n, in cursor], list(range(70012, 100000)))
with conn.cursor().copy(f"COPY ({ROLLUP}) TO STDOUT (FORMAT BINARY)") as copy:
    copy.set_types(["text", "int8"])
    same(list(copy.rows()), [("kiel", 3), ("riga", 4)])
same([n for n, in conn.cursor().stream("FROM range(3)")], [0, 1, 2])
same(psycopg.types.TypeInfo.fetch(conn, "integer").array_oid, 1007)

# The time zone applies to jobs, to queries on the node and to what is shown, until the transaction is undone.
days = "SELECT instant::DATE, instant, current_date = (now() AT TIME ZONE 'Pacific/Kiritimati')::DATE FROM every_type WHERE instant >= '2027-01-05'"
conn.execute("SET TIME ZONE 'Pacific/Kiritimati'")
(day, instant, today), = conn.execute(days).fetchall()
same((day, instant.hour, instant.tzinfo, today), (dt.date(2027, 1, 5), 10, zoneinfo.ZoneInfo("Pacific/Kiritimati"), True))
same(conn.execute("SELECT hour(TIMESTAMPTZ '2027-01-04 20:00+00')").fetchone(), (10,))
conn.rollback()
same(conn.execute(days).fetchall(), [])
conn.execute("SET LOCAL TIME ZONE 9")
same(conn.execute("SHOW TimeZone").fetchone(), ("Etc/GMT-9",))
conn.commit()
same(conn.info.parameter_status("TimeZone"), "UTC")

# An error and a cancel leave the connection usable.
with raises(psycopg.DataError, "Conversion Error"):
    conn.execute("SELECT port::INT FROM crates")
threading.Thread(target=lambda: (wait_for_job("for_psycopg", "waiting"), conn.cancel()), daemon=True).start()
with raises(psycopg.errors.QueryCanceled):
    conn.execute("FROM pending AS for_psycopg")
wait_for_job("for_psycopg", "cancelled")
conn.rollback()

conn.isolation_level = psycopg.IsolationLevel.REPEATABLE_READ
with raises(psycopg.NotSupportedError, "READ COMMITTED"):
    conn.execute("SELECT 1")
print("ok")
