"""INSERT ... VALUES stores the same values inside a transaction as outside one, or is refused.

In a transaction each value travels as text. A VARIANT or a UNION with a text member takes that text as a text, so the number 42 becomes '42'.
The control sends the same statement with autocommit.
"""
from client_sessions import *
from trial import duck

ROWS = "INSERT INTO {} VALUES (1, 42, 42), (2, {{'kg': 7}}, 'seven')"
CHECK = "SELECT id, variant_typeof(v), v.kg::INTEGER, union_tag(u)::VARCHAR, u.n FROM {} ORDER BY id"
TABLE = "CREATE TABLE {} (id INTEGER, v VARIANT, u UNION(n INTEGER, s VARCHAR))"

wanted = duck(f"{TABLE};{ROWS};{CHECK}".format("t", "t", "t"))
with serving():
    control = run(TABLE.format("control"), ROWS.format("control"), CHECK.format("control"))
    assert control == wanted, (control, wanted)
    run(TABLE.format("events"))
    try:
        with psycopg.connect() as db:
            db.execute(ROWS.format("events"))
    except psycopg.Error:
        wanted = []
    rows = run(CHECK.format("events"))
verdict(rows == wanted, f"after the transaction the table has {rows}, and DuckDB has {wanted}")
