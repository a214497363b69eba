import pandas
import sqlalchemy

# `braid env` has put the addresses and the token in the environment.
braid = sqlalchemy.create_engine("postgresql+psycopg://")
print(pandas.read_sql("SELECT day, count(*) AS n FROM shipments GROUP BY day ORDER BY day", braid))
