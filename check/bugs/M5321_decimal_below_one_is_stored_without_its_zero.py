"""A Decimal parameter that goes into a text column is stored as Postgres and DuckDB spell it.

pandas.to_sql makes a text column for Decimal values. Through psycopg, 0.25 is stored as '.25', so it no longer equals the same number from any other source.
The control is 1.25.
"""
from decimal import Decimal

import pandas
import sqlalchemy
from client_sessions import *

with serving("a/1"):
    def stored(table, number):
        pandas.DataFrame({"rate": [Decimal(number)]}).to_sql(table, sqlalchemy.create_engine("postgresql+psycopg://"), index=False)
        return run(f"SELECT rate::VARCHAR FROM {table}")[0][0]

    assert stored("control", "1.25") == "1.25"
    seen = stored("rates", "0.25")
verdict(seen == "0.25", f"Decimal('0.25') was stored as {seen!r}")
