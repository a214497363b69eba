import sqlalchemy as sa
from expect import *

for driver in "psycopg", "psycopg2":
    engine = sa.create_engine(f"postgresql+{driver}://")
    inspector = sa.inspect(engine)
    same(inspector.get_schema_names(), ["information_schema", "public"])
    assert {"by_port", "crates", "every_type"} <= set(inspector.get_table_names()), inspector.get_table_names()
    same((inspector.has_table("crates"), inspector.has_table("nowhere"), inspector.get_view_names()), (True, False, []))

    metadata = sa.MetaData()
    metadata.reflect(engine, schema="public", only=["crates", "every_type", "by_port"])
    crates, every_type, by_port = (metadata.tables["public." + name] for name in ("crates", "every_type", "by_port"))
    same([c.type.compile(engine.dialect) for c in every_type.c],
         ["BOOLEAN", "SMALLINT", "BIGINT", "NUMERIC(10, 2)", "DOUBLE PRECISION", "TEXT", "BYTEA", "DATE", "TIME WITHOUT TIME ZONE",
          "TIMESTAMP WITHOUT TIME ZONE", "TIMESTAMP WITH TIME ZONE", "UUID", "INTEGER[]", "JSON"])
    same(every_type.c.detail.comment, "STRUCT(a VARCHAR)")
    assert by_port.comment.startswith("The output of job "), by_port.comment

    query = (sa.select(crates.c.port, sa.func.sum(crates.c.kg), by_port.c.n).join(by_port, by_port.c.port == crates.c.port)
             .where(crates.c.day >= dt.date(2027, 1, 5), crates.c.port.in_(["kiel", "riga"])).group_by(crates.c.port, by_port.c.n).order_by(crates.c.port).limit(1))
    with engine.connect() as conn:
        same(conn.execution_options(stream_results=True).execute(query).all(), [("kiel", 2, 2)])
print("ok")
