"""INSERT INTO t (kg, price) puts each value in the column that it names, or fails, though the table is replaced before COMMIT.

One session inserts two rows in a transaction. Another replaces the table with a copy whose columns are in another order, as a dbt run or
pandas.to_sql(if_exists="replace") may. The first then commits, and its values land in each other's columns.
The control replaces the table with a copy in the same order.
"""
from client_sessions import *


def insert_beside_a_replacement(table, columns):
    run(f"CREATE TABLE {table} (kg INTEGER, price INTEGER)")
    with psycopg.connect() as db:
        try:
            db.execute(f"INSERT INTO {table} (kg, price) VALUES (1, 100)")
            db.execute(f"INSERT INTO {table} (kg, price) VALUES (2, 200)")
            run(f"CREATE OR REPLACE TABLE {table} AS SELECT {columns} FROM {table}")
            db.commit()
            told = "committed"
        except psycopg.Error as error:
            told = f"failed ({error})"
    return told, run(f"SELECT kg, price FROM {table} ORDER BY ALL")


is_right = lambda told, rows: rows == ([(1, 100), (2, 200)] if told == "committed" else [])
with serving():
    control = insert_beside_a_replacement("control", "kg, price")
    assert is_right(*control), control
    told, rows = insert_beside_a_replacement("parcels", "price, kg")
verdict(is_right(told, rows), f"the transaction that inserted (kg, price) = (1, 100), (2, 200) {told}, and the table has (kg, price) = {rows}")
