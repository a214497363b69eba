import pandas, polars, sqlalchemy
import adbc_driver_postgresql.dbapi as adbc
from expect import *

engine = sqlalchemy.create_engine("postgresql+psycopg://")
ROWS = [["kiel", 3], ["riga", 4]]

with adbc.connect("postgresql://") as arrow:
    for way in engine, arrow:
        frame = pandas.read_sql(ROLLUP, way)
        same((frame.values.tolist(), frame.kg.dtype), (ROWS, "int64"))
same(sorted(pandas.read_sql_table("crates", engine).kg), [1, 2, 4])

for frame in polars.read_database(ROLLUP, engine), polars.read_database_uri(ROLLUP, URI), polars.read_database_uri(ROLLUP, URI, engine="adbc"):
    same(([list(row) for row in frame.rows()], frame.dtypes), (ROWS, [polars.String, polars.Int64]))
print("ok")
