import adbc_driver_postgresql.dbapi as adbc
from expect import *

with adbc.connect("postgresql://") as conn, conn.cursor() as cursor:
    cursor.execute(ALL_ROWS)
    table = cursor.fetch_arrow_table()
    first, nulls = table.to_pylist()
    # The driver gives a numeric as text, as it does from Postgres.
    same(first, dict(zip(COLUMNS, EVERY_TYPE), price="-1.25", id=first["id"], detail='{"a":"b"}'))
    assert first["id"] in (EVERY_TYPE[11], EVERY_TYPE[11].bytes)
    same(set(nulls.values()), {None})

    cursor.execute("SELECT n FROM many ORDER BY n")
    same(cursor.fetch_arrow_table()["n"].to_pylist(), list(range(100000)))
    cursor.execute("SELECT kg FROM crates WHERE port = $1 AND day = $2", ("kiel", dt.date(2027, 1, 5)))
    same(cursor.fetchall(), [(2,)])
    cursor.execute("FROM crates WHERE false")
    same(cursor.fetch_arrow_table().shape, (0, 3))

    same([(f.name, str(f.type)) for f in conn.adbc_get_table_schema("crates", db_schema_filter="public")], [("port", "string"), ("kg", "int64"), ("day", "date32[day]")])
    (database,) = conn.adbc_get_objects(table_name_filter="crates").read_all().to_pylist()
    (schema,) = database["catalog_db_schemas"]
    (crates,) = schema["db_schema_tables"]
    same((database["catalog_name"], schema["db_schema_name"], [c["column_name"] for c in crates["table_columns"]]), ("braid", "public", ["port", "kg", "day"]))
print("ok")
