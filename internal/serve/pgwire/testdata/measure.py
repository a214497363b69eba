"""For BenchmarkFetch. A fetch is timed from the end of its job, which `braid jobs` gives, to the client's last row."""
import json, statistics
import adbc_driver_postgresql.dbapi as adbc, psycopg
from expect import *

ROWS = 5_000_000


def by_adbc():
    with adbc.connect("postgresql://") as conn, conn.cursor() as cursor:
        cursor.execute("SELECT * FROM t")
        same(cursor.fetch_arrow_table().num_rows, ROWS)


def by_psql(*command):
    return lambda: subprocess.run(["psql", "-XAtq", "-o", os.devnull, "-c", *command], check=True)


for name, fetch in ("ADBC", by_adbc), ("psql \\copy", by_psql("\\copy t to stdout csv")), ("psql", by_psql("FROM t")):
    for _ in range(3):
        began, cpu = time.time(), sum(os.times()[:4])
        fetch()
        ended, cpu = time.time(), sum(os.times()[:4]) - cpu
        job = max(map(json.loads, subprocess.check_output(["braid", "jobs", "--json"], text=True).splitlines()), key=lambda j: j["submitted"])
        finished = dt.datetime.fromisoformat(job["ended"]).timestamp()
        print(f"{name}: the job {finished - began:.2f} s, the fetch {ended - finished:.2f} s: {ROWS / (ended - finished) / 1e6:.2f} million rows a second; the client's CPU {cpu:.2f} s")

conn = psycopg.connect(autocommit=True, prepare_threshold=None)
for sql in "SELECT {}", "SELECT relname, {} FROM pg_class WHERE pg_table_is_visible(oid)", "SELECT *, {} FROM information_schema.columns WHERE table_name = 't'":
    times = []
    for i in range(50):
        began = time.perf_counter()
        conn.execute(sql.format(i))
        times.append(1000 * (time.perf_counter() - began))
    print(f"{sql}: first {times[0]:.0f} ms, median {statistics.median(times):.1f} ms")
print("ok")
