# What the fixes of disk format 9 cost

**Conclusion.** A small `INSERT` or `DELETE` is probably slower, by about 8% or 14 ms. Small loads, small jobs and a rollup by `extract` show no cost above the noise.

## The question

Between 0e9a68e2 and 1d882ddb we fixed the bugs of a review, and raised the disk format from 8 to 9. Two fixes were expected to cost time.
Each statement that writes a table now stores where it wrote ([M2220](bugs/M2220.md)), and a task that calls `extract` runs without DuckDB's `statistics_propagation` ([Q22](bugs/Q22.md)).
All the fixes were measured together, so nothing here says what each costs alone. Both commits have DuckDB 2.0.1.

## The method

The commits took turns, the older first, three times each with no warm-up, on a machine of 32 cores that ran nothing else (a virtual AMD EPYC with 128 GiB, on a shared host).
Each run made a new cluster of three sites on loopback, with its data on ext4. A site had one node with 4 slots and 3 GiB.
One client then ran four series, one command at a time. The times include starting `braid` for each command. [The script](#the-script) is below.

| Series | What it runs |
|---|---|
| Loads | 60 loads of a CSV file of 100 rows, at the three sites in turn |
| Jobs | 60 filtered counts of that table, each with another constant |
| Rollups | 30 sums by `extract(year ...)` and `extract(month ...)` of 12 million loaded rows, each with another constant, after one that is not timed. `braid explain` shows `date_part` in the map task's SQL |
| Writes | 30 pairs of an `INSERT` of two rows and a `DELETE` of one, over ten partitions of a SQL table |

## Every run

These are all six runs, in order, in seconds. Each passed the script's checks of its answers.
The last three columns were measured from outside the machine, and include making the cluster and loading the large table.

| Pair | Commit | Loads | Jobs | Rollups | Writes | Whole run | CPU | Waiting for the host's CPUs |
|---|---|---|---|---|---|---|---|---|
| 1 | 0e9a68e2 | 13.380 | 14.572 | 8.631 | 10.321 | 63.6 | 138.37 | 0.21 |
| 1 | 1d882ddb | 12.762 | 14.181 | 9.148 | 11.775 | 67.7 | 145.55 | 1.74 |
| 2 | 0e9a68e2 | 13.497 | 14.773 | 8.512 | 10.154 | 63.6 | 136.38 | 0.18 |
| 2 | 1d882ddb | 13.227 | 16.486 | 8.528 | 10.548 | 65.5 | 142.45 | 0.25 |
| 3 | 0e9a68e2 | 12.696 | 14.692 | 9.005 | 9.831 | 64.6 | 136.45 | 0.27 |
| 3 | 1d882ddb | 10.872 | 13.087 | 8.473 | 10.987 | 58.6 | 127.03 | 0.13 |

| Figure | Median before | Median after | Change | Change in each pair |
|---|---|---|---|---|
| Loads | 13.38 | 12.76 | -5% | -5%, -2%, -14% |
| Jobs | 14.69 | 14.18 | -3% | -3%, +12%, -11% |
| Rollups | 8.63 | 8.53 | -1% | +6%, 0%, -6% |
| Writes | 10.15 | 10.99 | +8% | +14%, +4%, +12% |
| Whole run | 63.6 | 65.5 | +3% | +6%, +3%, -9% |
| CPU | 136.45 | 142.45 | +4% | +5%, +4%, -7% |

## What is within the noise

- **The writes are outside it.** The newer commit's fastest run is slower than the older one's slowest, and it lost even in the third pair, where it won every other series. A statement went from 169 to 183 ms.
  The new record is the likely cause, but we did not profile it. The size is uncertain, and chance alone puts three runs behind three others once in twenty times.
- **The loads are no slower.** They won every pair, but the new median is inside the old range, so we claim no gain.
- **The jobs are within it.** The newer commit has both the fastest run and the slowest. Its runs spread over 3.4 s and the older one's over 0.2 s, and we do not know why. A cost of a tenth could hide in that.
- **The rollups are within it, but the test is weak.** A rollup took about 285 ms and a small job about 240 ms, so fixed costs probably make up most of it, and a slower scan would barely show.
  Also, the reader of loaded files gives the optimizer no bounds. That of Iceberg and Delta files does, so those tables have more to lose. They were not timed.
- **The whole run and its CPU are undecided.** Both medians are above the older commit's range, but the newer commit also has the lowest run of each.

We did not measure slow links, concurrent clients, a table with a history of more than about 60 statements, replacing loads, backups, restores or changes of membership.

## The script

Save it as `cost.py`, and run `make build && python3 cost.py` in a checkout of each commit.

```python
import os, re, subprocess, tempfile, time
from pathlib import Path

def braid(*words, user="admin", check=True):
    env = {**os.environ, "BRAID_PROFILE": f"{root}/{user}.yaml"}
    done = subprocess.run(["bin/braid", *words], env=env, text=True, capture_output=True, timeout=90)
    assert not (check and done.returncode), done
    return done

def until(ready):
    end = time.time() + 60
    while not ready():
        assert time.time() < end
        time.sleep(0.2)

def sql(query):
    return braid("sql", "--format", "csv", query).stdout.splitlines()[1:]

def timed(name, count, step):
    began = time.monotonic()
    for i in range(count):
        step(i)
    print(f"{name} {time.monotonic() - began:.3f}", flush=True)

def load(i):
    Path(f"{root}/{i}.csv").write_text("k\n" + "".join(f"{i * 100 + k}\n" for k in range(100)))
    braid("load", "small", f"{root}/{i}.csv", user="abc"[i % 3])

def job(i):
    assert sql(f"SELECT count(*) FROM small WHERE k >= {i}") == [str(6000 - i)]

def rollup(i):
    rows = sql(f"SELECT extract(year FROM ts), extract(month FROM ts), sum(v + {i}), count(*) FROM big GROUP BY 1, 2")
    assert sum(int(row.split(",")[-1]) for row in rows) == 12_000_000

def write(i):
    day = f"DATE '2027-01-{i % 10 + 1:02}'"
    sql(f"INSERT INTO daily VALUES ({2 * i}, {day}), ({2 * i + 1}, {day})")
    sql(f"DELETE FROM daily WHERE day = {day} AND k = {2 * i}")

with tempfile.TemporaryDirectory() as root:
    nodes = []
    try:
        for n, site in enumerate("abc"):
            config = f"{root}/{site}/node.yaml"
            flags = f"--name {site}/1 --address 127.0.0.1:{23710 + 10 * n} --config {config} --data {root}/{site}/data --slots 4 --memory 3GiB".split()
            if n:
                braid("join", "127.0.0.1:23710", "--token", token, *flags)
            else:
                token = re.search(r"braid-join-1\S+", braid("init", *flags, "--profile", f"{root}/admin.yaml").stdout)[0]
            nodes.append(subprocess.Popen(["bin/braid", "node", "--config", config], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, start_new_session=True))
            until(lambda: re.search(rf"{site}/1\s+up", braid("nodes", check=False).stdout))
            braid("user", "add", site, "--roles", "administer", "--site", site, "--out", f"{root}/{site}.yaml")
        until(lambda: braid("doctor", "--skip-jobs", check=False).returncode == 0)
        timed("loads", 60, load)
        timed("jobs", 60, job)
        for n, site in enumerate("abc"):
            rows = "".join(f"{2020 + k % 5}-{k % 12 + 1:02}-{k % 28 + 1:02} {k % 23:02}:{k % 59:02}:00,{k + n}\n" for k in range(500_000))
            Path(f"{root}/{site}.csv").write_text("ts,v\n" + rows * 8)
            braid("load", "big", f"{root}/{site}.csv", user=site)
        rollup(99)
        timed("rollups", 30, rollup)
        sql("CREATE TABLE daily PARTITIONED BY (day) AS SELECT NULL::BIGINT AS k, NULL::DATE AS day WHERE false")
        timed("writes", 30, write)
        assert sql("SELECT count(*), sum(k) FROM daily") == ["30,900"]
    finally:
        for node in nodes:
            os.killpg(node.pid, 9)
            node.wait()
```
