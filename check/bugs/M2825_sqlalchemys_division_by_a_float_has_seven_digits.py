"""SQLAlchemy's queries work (docs/clients.md). A cast that it adds by itself must not round the answer.

The control declares the same column as Double.
"""
import json
import os

import sqlalchemy as sa
from plain import plain
from trial import verdict

with plain("a/1") as c:
    os.environ.update(json.loads(c.must("env", "--json")))
    c.must("sql", "CREATE TABLE t AS SELECT 123456789::BIGINT AS cents, 1::DOUBLE AS rate")
    with sa.create_engine("postgresql+psycopg://", poolclass=sa.NullPool).connect() as db:
        def quotient(kind):
            t = sa.table("t", sa.column("cents", sa.BigInteger), sa.column("rate", kind))
            return db.scalar(sa.select(t.c.cents / t.c.rate))

        assert quotient(sa.Double) == 123456789
        got = quotient(sa.Float)
verdict(got == 123456789, f"123456789 / 1.0 is {got}")
