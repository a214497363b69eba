"""COPY FROM STDIN stores the value that Postgres does, or refuses the row.

Braid casts each text as DuckDB does. So 01/02/27 is a day of the year 1, BST is Bangladesh's time, and a numeric array is rounded, though a plain numeric is refused for that.
The wanted values are Postgres 15's. The control has the same values in ISO's spelling.
"""
from client_sessions import *

# A column's type, the text that is sent, and a condition that Postgres's value meets.
CONTROL = [("date", "2027-01-02", "x = DATE '2027-01-02'"), ("timestamptz", "2027-07-05 10:00:00+01", "x = TIMESTAMPTZ '2027-07-05 09:00:00+00'")]
CASES = [("date", "01/02/27", CONTROL[0][2]), ("timestamptz", "2027-07-05 10:00:00 BST", CONTROL[1][2]), ("numeric[]", "{0.0000000001}", "x[1] > 0")]


def copy(typ, text, condition):
    """Gives the row if it was stored with another value, and None if it was refused."""
    run(f"CREATE OR REPLACE TABLE t (x {typ})")
    try:
        with psycopg.connect(autocommit=True) as db, db.cursor().copy("COPY t FROM STDIN") as copying:
            copying.write_row([text])
    except psycopg.Error:
        return None
    return run(f"SELECT x::VARCHAR FROM t WHERE NOT ({condition})")


with serving("a/1"):
    assert all(copy(*case) == [] for case in CONTROL)
    changed = {case[1]: rows[0][0] for case in CASES if (rows := copy(*case))}
verdict(not changed, f"these texts were stored as other values than in Postgres: {changed}")
