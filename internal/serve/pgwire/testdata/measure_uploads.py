"""Times pandas.to_sql of so many rows, by each driver, and checks every value."""
import sys

import adbc_driver_postgresql.dbapi as adbc
import numpy
import pandas
import sqlalchemy
from expect import *

count, random = int(sys.argv[1]), numpy.random.default_rng()
frame = pandas.DataFrame({
    "id": numpy.arange(count), "kg": random.uniform(0, 90, count), "depot": [f"depot-{n}" for n in random.zipf(1.5, count) % 1000],
    "seen": pandas.Timestamp("2027-01-04") + pandas.to_timedelta(random.integers(0, 86400, count), "s"), "late": random.random(count) < 0.1,
})
engine = sqlalchemy.create_engine("postgresql+psycopg://")
with adbc.connect("postgresql://") as arrow:
    for name, con, options in [("ADBC", arrow, {}), ("psycopg", engine, {}), ("psycopg, multi", engine, {"method": "multi", "chunksize": 1000}),
                               ("psycopg2", sqlalchemy.create_engine("postgresql+psycopg2://"), {})]:
        began = time.time()
        frame.to_sql("uploaded", con, if_exists="replace", index=False, **options)
        print(f"{name:15} {time.time() - began:5.1f} s", flush=True)
        same(pandas.read_sql("FROM uploaded ORDER BY id", engine).values.tolist(), frame.values.tolist())
print("ok")
