"""An incremental model on a table with a watermark must not lose a lagging site's rows, whatever the precision of the times.

pandas and pyarrow write times with a zone in nanoseconds, which load as TIMESTAMPTZ_NS. Site b is three hours behind site a.
A job in an American zone must read only up to b's watermark. It reads a's later rows too, so the next run of
`ts > (SELECT max(ts) FROM model)` skips b's three hours for good. The control has the same times in microseconds.
"""
from datetime import UTC, datetime, timedelta
from zoneinfo import ZoneInfo

import pyarrow as pa
import pyarrow.parquet as pq
from plain import plain
from trial import verdict

end = datetime.now(UTC).replace(minute=0, second=0, microsecond=0)
# A zone whose last midnight both sites have passed, so that no job has to wait.
zone = next(z for z in ("America/Los_Angeles", "America/New_York", "Pacific/Honolulu", "America/Sao_Paulo") if 4 <= end.astimezone(ZoneInfo(z)).hour <= 22)

with plain("a/1", "b/1") as c:
    def play(unit):
        table, model = f"clicks_{unit}", f"model_{unit}"

        def load(site, first, last):
            """One row for each ten minutes, from so many hours ago until so many hours ago."""
            times = [end - timedelta(hours=first) + timedelta(minutes=10 * i) for i in range(6 * (first - last))]
            pq.write_table(pa.table({"site": [site] * len(times), "ts": pa.array(times, pa.timestamp(unit, "UTC"))}), path := c.root / f"{table}{site}{first}.parquet")
            c.must("load", table, path, "--through", f"{end - timedelta(hours=last):%Y-%m-%dT%H:%M}", site=site)

        load("a", 24, 0)
        load("b", 24, 3)
        c.must("declare", table, "--watermark", "ts")
        c.must("sql", "--time-zone", zone, f"CREATE TABLE {model} AS FROM {table}")
        load("b", 3, 0)
        c.must("sql", "--time-zone", zone, f"INSERT INTO {model} FROM {table} WHERE ts > (SELECT max(ts) FROM {model})")
        return c.sql(f"SELECT site, count(*) FROM {model} GROUP BY site ORDER BY site")[1]

    whole = ["a,144", "b,144"]
    assert (control := play("us")) == whole, control
    got = play("ns")
verdict(got == whole, f"in {zone} the model should have {whole}, and has {got}")
