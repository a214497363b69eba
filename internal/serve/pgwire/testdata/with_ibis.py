import ibis
import pandas
import psycopg
from expect import *

con = ibis.postgres.connect(host=os.environ["PGHOST"], port=os.environ["PGPORT"])
rows = lambda table: sorted(map(tuple, table.execute().values.tolist()))
crates = con.table("crates")
rollup = crates.group_by("port").agg(kg=crates.kg.sum())
same(rows(rollup), [("kiel", 3), ("riga", 4)])
same(rows(crates.select(month=crates.day.strftime("%Y/%m")).distinct()), [("2027/01",)])
same(rows(con.sql("SELECT port, max(kg) AS kg FROM crates GROUP BY port").filter(ibis._.kg > 2)), [("riga", 4)])

countries = ibis.memtable(pandas.DataFrame({"port": ["kiel", "riga"], "country": ["de", None], "codes": [[1, 2], []]}))
same(rows(rollup.join(countries, "port").select("port", "country", n=ibis._.codes.length()).fill_null({"country": "?"})), [("kiel", "de", 2), ("riga", "?", 0)])

made = con.create_table("ibis_made", pandas.DataFrame({"port": ["oslo"], "kg": [9]}))
con.insert("ibis_made", rollup)
same(rows(made), [("kiel", 3), ("oslo", 9), ("riga", 4)])
same(rows(con.create_table("ibis_made", made.filter(made.kg > 3), overwrite=True)), [("oslo", 9), ("riga", 4)])
same(rows(con.create_view("ibis_view", made.select("kg"))), [(4,), (9,)])
con.drop_view("ibis_view")

# A temporary table hides another of its name, but only from its own connection, and ends with that.
same(rows(con.create_table("ibis_made", schema={"n": "int32"}, temp=True)), [])
other = psycopg.connect(autocommit=True)
same(other.execute("SELECT count(*) FROM ibis_made").fetchone(), (2,))
same(other.execute("SELECT count(*) FROM information_schema.tables WHERE table_name LIKE 'ibis%'").fetchone(), (1,))
own = con.raw_sql("SELECT nspname FROM pg_namespace WHERE oid = pg_my_temp_schema()").fetchone()[0]
con.disconnect()
while f"DROP SCHEMA IF EXISTS {own}" not in subprocess.check_output(["braid", "jobs", "--json"], text=True):
    time.sleep(0.1)
print("ok")
