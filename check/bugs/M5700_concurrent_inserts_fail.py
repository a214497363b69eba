"""Most of 200 INSERTs that are sent to one table at once fail, though docs/sql.md says that concurrent inserts all succeed.

Each session sends one INSERT of 500 rows. A submission is turned back if any other that names its table was recorded since it was sent.
So all of them are planned, one is recorded, and the rest are planned again. After a minute those that are left fail with
"it is not known whether the statement has taken effect". The control sends the same statements to a table each, and all succeed.
"""
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import psycopg
from overloads import connector
from plain import plain
from trial import verdict

SESSIONS, ROWS = 200, 500

with plain("a/0") as c:
    connect = connector(c, "a")

    def insert_at_once(tables):
        """Gives the seconds that it took, and how many statements failed with each error."""
        with connect() as session:
            for table in set(tables):
                session.execute(f"CREATE TABLE {table} (s INT, t TEXT)")
        ready = threading.Barrier(SESSIONS)

        def insert(n):
            values = ",".join(f"({n}, 'row {row} of session {n}')" for row in range(ROWS))
            with connect() as session:
                ready.wait()
                try:
                    session.execute(f"INSERT INTO {tables[n]} VALUES {values}")
                except psycopg.Error as error:
                    return str(error)

        began = time.time()
        with ThreadPoolExecutor(SESSIONS) as pool:
            errors = Counter(filter(None, pool.map(insert, range(SESSIONS))))
        return round(time.time() - began), errors

    control_s, errors = insert_at_once([f"own_{n}" for n in range(SESSIONS)])
    assert not errors, errors
    took_s, errors = insert_at_once(["shared"] * SESSIONS)
    rows = int(c.sql("SELECT count(*) FROM shared")[1][0])
    verdict(not errors and rows == SESSIONS * ROWS,
            f"into a table each, all succeeded in {control_s} s; into one table, {errors.total()} of {SESSIONS} failed in {took_s} s, "
            f"and it has {rows} of {SESSIONS * ROWS} rows: {list(errors)[:1]}")
