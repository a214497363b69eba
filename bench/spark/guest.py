"""Plays a night on one standalone Spark cluster, as a guest of the lab (../../bench/lab.md).

Each site has one worker, with one executor that has all of the site's task slots. The master and the driver
are at the best connected site. The lab ends every process when the night is over.
"""
import ctypes
import json
import os
import re
import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pyspark
import yaml
from pyspark.sql import SparkSession

CLONE_NEWNET = 0x40000000
MIB_PER_EXECUTOR, MIB_PER_SLOT = 512, 1024
START_LIMIT_S = 600

# The benchmark's SQL in Spark's dialect. The hints name the small side of two joins, which braid must find by itself.
TRANSLATIONS = [
    (r"epoch\((\S+) - (\S+?)\)", r"timestampdiff(SECOND, \2, \1)"),
    (r"(?s)^SELECT (.* JOIN scans .* WHERE disputed )", r"SELECT /*+ BROADCAST(payments) */ \1"),
    (r"(?s)^SELECT (.* WHERE a\.disputed )", r"SELECT /*+ BROADCAST(a) */ \1"),
]


def translate(sql):
    for pattern, replacement in TRANSLATIONS:
        sql = re.sub(pattern, replacement, sql)
    return sql


def best_connected(night):
    """The site that is quickest to hand 100 kB, about a stage's code, to each task slot."""
    slots = {site["name"]: site["slots"] for site in night["sites"]}
    cost = dict.fromkeys(slots, 0)
    for link in yaml.safe_load(Path(night["dir"], "scenario.yaml").read_text())["links"]:
        for here, there in (link["between"], link["between"][::-1]):
            cost[here] += slots[there] * (link["rtt_ms"] / 1000 + 0.8 / link["mbps"])
    return min(night["sites"], key=lambda site: cost[site["name"]])


def enter(site):
    """Moves this thread, and all that it starts from now on, into the site's network."""
    with open(site["namespace"]) as namespace:
        if ctypes.CDLL(None, use_errno=True).setns(namespace.fileno(), CLONE_NEWNET):
            raise OSError(ctypes.get_errno(), f"enter the network of {site['name']}")
    os.environ.update(SPARK_LOCAL_IP=site["addr"], SPARK_LOCAL_HOSTNAME=site["addr"])


def settings():
    lines = Path(__file__).with_name("spark.conf").read_text().splitlines()
    pairs = [line.split(maxsplit=1) for line in lines if line and not line.startswith("#")]
    return dict(pairs + [pair.split("=", 1) for pair in os.environ.get("SPARK_SETTINGS", "").split()])


def configure(night):
    """Writes the files, and sets the variables, that every process of Spark's reads."""
    scratch = Path(night["scratch"])
    # The sites have no name server, and Java would wait for one.
    (scratch / "hosts").write_text(f"127.0.0.1 localhost {os.uname().nodename}\n" + "".join(
        f"{site['addr']} {site['addr']}\n" for site in night["sites"]))
    (scratch / "spark-defaults.conf").write_text("".join(f"{key} {value}\n" for key, value in settings().items()))
    os.environ.update(SPARK_HOME=pyspark.__path__[0], SPARK_CONF_DIR=str(scratch), PYSPARK_PYTHON=sys.executable,
                      JAVA_TOOL_OPTIONS=f"-Djdk.net.hosts.file={scratch}/hosts -Djava.io.tmpdir={scratch} -XX:-UsePerfData")
    os.chdir(scratch)


def start_daemon(night, site, role, *arguments, **variables):
    enter(site)
    with open(Path(night["out"], "logs", f"{site['name']}-{role}.log"), "w") as log:
        subprocess.Popen([f"{pyspark.__path__[0]}/bin/spark-class", f"org.apache.spark.deploy.{role}.{role.title()}",
                          "--host", site["addr"], *arguments], env=os.environ | variables, stdout=log, stderr=log)


def start_cluster(night):
    head = best_connected(night)
    master = f"spark://{head['addr']}:7077"
    start_daemon(night, head, "master")
    for site in night["sites"]:
        # Spark has one heap size for all executors. This variable overrules it, and they inherit it from their workers.
        heap = {"_JAVA_OPTIONS": f"-Xmx{MIB_PER_EXECUTOR + MIB_PER_SLOT * site['slots']}m"}
        start_daemon(night, site, "worker", "--cores", str(site["slots"]), "--work-dir", site["name"], master, **heap)
    enter(head)
    spark = SparkSession.builder.master(master).getOrCreate()
    limit = time.monotonic() + START_LIMIT_S
    while spark.sparkContext.defaultParallelism < sum(site["slots"] for site in night["sites"]):
        if time.monotonic() > limit:
            raise TimeoutError("some executors have not registered; see the workers' logs")
        time.sleep(0.5)
    print(f"Spark {spark.version}, with its driver at {head['name']}", file=sys.stderr)
    return spark


def define_tables(spark, night):
    folders = sorted(Path(night["dir"]).glob("data/*/*"))
    tables = sorted({folder.name for folder in folders})
    for table in tables:
        spark.read.parquet(*[str(folder) for folder in folders if folder.name == table]).createTempView(table)
    return tables


def warm_up(spark, tables):
    """A cluster that has been up for a while has compiled its code and opened its connections."""
    for table in tables:
        rows = spark.table(table).where("abs(hash(*) % 5000) = 0")
        rows.groupBy(rows.columns[0]).count().repartition(spark.sparkContext.defaultParallelism).write.parquet(f"warm-{table}")


def play(spark, night, job, zero, lab):
    time.sleep(max(0, zero + job["at_s"] - time.monotonic()))
    output, end = Path(night["out"], "results", job["name"]), {"name": job["name"], "state": "finished"}
    try:
        spark.sparkContext.setLocalProperty("spark.scheduler.pool", job["name"])
        spark.sql(translate(job["sql"])).write.parquet(str(output))
    except Exception as error:  # whatever went wrong is the job's reason
        shutil.rmtree(output, ignore_errors=True)
        end |= {"state": "failed", "reason": str(error)[:500]}
    os.write(lab, f"{json.dumps(end)}\n".encode())


def main():
    night, lab = json.load(sys.stdin), os.dup(1)
    log = os.open(Path(night["out"], "logs", "driver.log"), os.O_WRONLY | os.O_CREAT)
    os.dup2(log, 1)
    os.dup2(log, 2)
    configure(night)
    spark = start_cluster(night)
    warm_up(spark, define_tables(spark, night))
    os.write(lab, b"ready\n")
    zero = time.monotonic()
    with ThreadPoolExecutor(len(night["jobs"])) as users:
        list(users.map(lambda job: play(spark, night, job, zero, lab), night["jobs"]))


if __name__ == "__main__":
    main()
