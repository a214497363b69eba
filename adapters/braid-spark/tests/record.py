"""Asks real Spark each query that answers.jsonl lacks. It needs pyspark and pyarrow, and is not run by the tests."""

import json
import tempfile

import tables
from pyspark.errors import PySparkException
from pyspark.sql import SparkSession

SETTINGS = {"driver.host": "127.0.0.1", "driver.bindAddress": "127.0.0.1", "ui.enabled": "false", "sql.shuffle.partitions": 1, "sql.session.timeZone": "UTC"}

with tempfile.TemporaryDirectory() as folder:
    settings = SETTINGS | {"local.dir": folder, "sql.warehouse.dir": folder}
    spark = SparkSession.builder.master("local[1]").config(map={"spark." + name: value for name, value in settings.items()}).getOrCreate()
    spark.sparkContext.setLogLevel("OFF")
    for name, path in tables.write(folder).items():
        spark.read.parquet(path).createOrReplaceTempView(name)
    known, lines = tables.answers(), []
    for query in tables.queries():
        try:
            answer = known.get(query) or {"query": query, "spark": spark.version, **tables.summary(spark.sql(query).toArrow(), query)}
            lines.append(json.dumps(answer, ensure_ascii=False) + "\n")
        except PySparkException as error:
            print(f"Spark refuses {query}\n  {str(error)[:200]}")
    (tables.HERE / "answers.jsonl").write_text("".join(lines))
