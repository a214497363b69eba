"""SQLAlchemy's queries work, "with no setting changed" (docs/analysts.md), so its operators give Postgres's values or an error.

The user writes no SQL and no cast. For `a // b` SQLAlchemy sends `a / b`, and for `a / func.nullif(b, 0)` it adds a cast to NUMERIC. The control divides by the bare column.
"""
import json
import os

import sqlalchemy as sa
from plain import plain
from trial import verdict

with plain("a/1") as c:
    (file := c.root / "t.csv").write_text("minutes,eur,rate\n90,100,0.0014\n")
    c.must("load", "t", file)
    os.environ.update(json.loads(c.must("env", "--json")))
    engine = sa.create_engine("postgresql+psycopg://")
    t = sa.Table("t", sa.MetaData(), autoload_with=engine).c

    def value(expression):
        try:
            with engine.connect() as connection:
                return round(float(connection.execute(sa.select(expression)).scalar()), 2)
        except sa.exc.DatabaseError as error:
            print(expression, "gave an error:", error)

    assert value(t.eur / t.rate) == 71428.57
    got = {"minutes // 60": (value(t.minutes // 60), 1), "eur / nullif(rate, 0)": (value(t.eur / sa.func.nullif(t.rate, 0)), 71428.57)}
verdict(all(seen in (None, want) for seen, want in got.values()), f"what came, and what should: {got}")
