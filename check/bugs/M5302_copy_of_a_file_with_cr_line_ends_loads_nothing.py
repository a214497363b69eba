"""COPY FROM STDIN loads all the rows of a CSV file whose lines end in a carriage return, as Postgres does, or refuses the file.

With HEADER, braid takes the whole file for the header, and psql's \\copy exits with 0. The control has line feeds.
"""
from client_sessions import *


def copy(c, table, end):
    run(f"CREATE TABLE {table} (id INTEGER, depot TEXT)")
    (path := c.root / f"{table}.csv").write_bytes(end.join(["id,depot", "1,hamburg", "2,lagos", "3,osaka", ""]).encode())
    done = subprocess.run(["psql", "-X", "-v", "ON_ERROR_STOP=1", "-c", f"\\copy {table} FROM '{path}' (FORMAT csv, HEADER)"], text=True, capture_output=True)
    return done.returncode, (done.stdout + done.stderr).strip(), run(f"FROM {table} ORDER BY id")


wanted = [(1, "hamburg"), (2, "lagos"), (3, "osaka")]
with serving() as c:
    control = copy(c, "control", "\n")
    assert control == (0, "COPY 3", wanted), control
    code, said, rows = copy(c, "depots", "\r")
verdict(rows == ([] if code else wanted), f"psql exited with {code} and said {said!r}, and the table has {len(rows)} of the file's 3 rows")
