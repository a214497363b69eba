import io
import psycopg2, psycopg2.extras
from expect import *

psycopg2.extras.register_uuid()
conn = psycopg2.connect("")
cursor = conn.cursor()


def row():
    return tuple(bytes(v) if isinstance(v, memoryview) else v for v in cursor.fetchone())


cursor.execute(ALL_ROWS)
same(row(), EVERY_TYPE)
same([c.name for c in cursor.description], COLUMNS)
same((cursor.description[3].precision, cursor.description[3].scale), (10, 2))

# psycopg2 writes its values into the SQL.
values = tuple(v for v in EVERY_TYPE[:-1] if not isinstance(v, float)) + ("a\\b", b"abc", dt.timedelta(days=2, seconds=3))
cursor.execute("SELECT " + ", ".join(["%s"] * len(values)), values)
same(row(), values)
cursor.execute("SELECT count(*) FROM every_type WHERE raw = %s AND note = ANY(%s) AND small IN %s", (b"\x00\xff", ["it's"], (6, 7)))
same(row(), (1,))

# Superset asks these through psycopg2.
cursor.execute("SELECT pg_backend_pid()")
same(row(), (conn.get_backend_pid(),))
cursor.execute("SELECT count(*) FROM every_type WHERE day = TO_DATE('2027-01-04', 'YYYY-MM-DD')"
               " AND seen = TO_TIMESTAMP('2027-01-04 03:04:05.000006', 'YYYY-MM-DD HH24:MI:SS.US')")
same(row(), (1,))

with conn.cursor("server_side", withhold=True) as held:
    held.execute(ROLLUP)
    same(held.fetchone(), ("kiel", 3))
    conn.commit()
    same(held.fetchall(), [("riga", 4)])

out = io.StringIO()
cursor.copy_to(out, "every_type", sep="|", null="-", columns=["note", "raw"])
same(sorted(out.getvalue().splitlines()), ["-|-", "it's|\\\\x00ff"])
with raises(psycopg2.errors.UndefinedTable, "braid load"):
    cursor.copy_from(io.StringIO("x\n"), "crates")
print("ok")
