"""A query that follows a transaction's write sees that write, or is refused (docs/clients.md: "Until then it can read no table").

A query that reads the table through a macro is answered from the old rows. So a check before COMMIT passes rows that it should reject.
The control reads the table by its name.
"""
from client_sessions import *


def after_an_insert(query):
    with psycopg.connect() as db:
        db.execute("INSERT INTO parcels VALUES (2, -5)")
        try:
            return db.execute(query).fetchone()[0]
        except psycopg.Error:
            return "refused"
        finally:
            db.rollback()


with serving():
    run("CREATE TABLE parcels AS SELECT 1 AS id, 10 AS kg",
        "CREATE MACRO bad_parcels() AS TABLE FROM parcels WHERE kg < 0", "CREATE MACRO count_bad() AS (SELECT count(*) FROM parcels WHERE kg < 0)")
    control = after_an_insert("SELECT count(*) FROM parcels WHERE kg < 0")
    assert control in (1, "refused"), control
    seen = {query: after_an_insert(query) for query in ("SELECT count(*) FROM bad_parcels()", "SELECT count_bad()")}
verdict(all(answer in (1, "refused") for answer in seen.values()), f"after the transaction had inserted one bad row, it was told {seen}")
