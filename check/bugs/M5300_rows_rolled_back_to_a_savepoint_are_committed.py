"""Rows that were rolled back to a savepoint are never committed. A refusal of the whole transaction would do too.

This is psycopg's usual loop: one transaction, and a nested one for each batch, so that a bad batch is skipped.
Batch 2 inserts a row and then raises. Braid refuses its ROLLBACK TO, and marks the transaction as failed, which psycopg only logs.
Batch 3's SAVEPOINT is accepted all the same, its INSERT is refused, and its ROLLBACK TO clears the mark. COMMIT then writes batch 2's row.
The control has no bad batch.
"""
import logging

from client_sessions import *

logging.getLogger("psycopg").setLevel(logging.ERROR)


def load(table, bad):
    """Gives the batches that the client takes for written, and the table's rows."""
    run(f"CREATE TABLE {table} (batch INTEGER, line INTEGER)")
    written = []
    with psycopg.connect(autocommit=True) as db:
        try:
            with db.transaction():
                for batch in 1, 2, 3, 4:
                    with contextlib.suppress(ValueError, psycopg.Error), db.transaction():
                        db.execute(f"INSERT INTO {table} VALUES (%s, 1)", [batch])
                        if batch == bad:
                            raise ValueError("this batch's second line is bad")
                        db.execute(f"INSERT INTO {table} VALUES (%s, 2)", [batch])
                        written.append(batch)
        except psycopg.Error:
            written = []
    return written, run(f"FROM {table} ORDER BY ALL")


whole = lambda batches: [(batch, line) for batch in batches for line in (1, 2)]
with serving():
    control = load("control", bad=None)
    assert control == ([1, 2, 3, 4], whole([1, 2, 3, 4])), control
    written, rows = load("orders", bad=2)
verdict(rows == whole(written), f"the client committed the batches {written} and rolled back the others, and the table has {rows}")
