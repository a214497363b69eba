"""COPY stores the values that it is sent, or fails. Nested values travel as JSON (docs/clients.md).

A table with a STRUCT is copied out and in again as CSV, and a row that Python's json.dumps wrote is added. A line break becomes the letter n,
and an accent becomes u00fc. The control sends the same rows in the binary format.
"""
from client_sessions import *

ROWS = [(1, "gate 3\nrear"), (2, "Zürich")]


def copied(form):
    with psycopg.connect(autocommit=True) as db:
        db.execute(f"CREATE TABLE as_{form} AS FROM parcels WHERE false")
        with db.cursor().copy(f"COPY parcels TO STDOUT (FORMAT {form})") as copy:
            data = b"".join(copy)
        try:
            with db.cursor().copy(f"COPY as_{form} FROM STDIN (FORMAT {form})") as copy:
                copy.write(data)
            with db.cursor().copy(f"COPY as_{form} FROM STDIN (FORMAT {'text' if form == 'csv' else form})") as copy:
                copy.set_types(["int4", "json"])
                copy.write_row((2, {"street": "Zürich"}))
        except psycopg.Error as error:
            print("refused:", error)
            return None
        return db.execute(f"SELECT id, address.street FROM as_{form} ORDER BY id").fetchall()


with serving("a/1"):
    run("CREATE TABLE parcels AS SELECT 1 AS id, {'street': 'gate 3' || chr(10) || 'rear'} AS address")
    assert copied("binary") == ROWS
    seen = copied("csv")
verdict(seen in (ROWS, None), f"COPY was sent {ROWS}, and stored {seen}")
