"""Makes spark.tar.bz2: tables with what pyiceberg and deltalake cannot write, and the rows that Spark reads from each.

    python spark.py JARS_FOLDER spark.tar.bz2

It was run with pyspark 4.1.4, delta-spark_4.1_2.13 4.4.1 (with delta-storage and delta-kernel) and iceberg-spark-runtime-4.1_2.13 1.12.0.
Iceberg's paths are absolute, so Hadoop is told that s3://logs is a local folder.
"""

import glob
import pathlib
import sys
import tarfile
import tempfile

from pyspark.sql import SparkSession

top = pathlib.Path(tempfile.mkdtemp())
(top / "spark").mkdir()
spark = SparkSession.builder.master("local[1]").config(map={
    "spark.driver.extraClassPath": ":".join(glob.glob(sys.argv[1] + "/*.jar")),
    "spark.driver.host": "127.0.0.1",
    "spark.ui.enabled": "false",
    "spark.sql.shuffle.partitions": "1",
    "spark.sql.session.timeZone": "UTC",
    "spark.sql.warehouse.dir": tempfile.mkdtemp(),
    "spark.sql.extensions": "io.delta.sql.DeltaSparkSessionExtension,org.apache.iceberg.spark.extensions.IcebergSparkSessionExtensions",
    "spark.sql.catalog.spark_catalog": "org.apache.spark.sql.delta.catalog.DeltaCatalog",
    "spark.databricks.delta.snapshotPartitions": "1",
    "spark.databricks.delta.checkpoint.partSize": "3",
    "spark.sql.catalog.ice": "org.apache.iceberg.spark.SparkCatalog",
    "spark.sql.catalog.ice.type": "hadoop",
    "spark.sql.catalog.ice.warehouse": "s3://logs",
    "spark.hadoop.fs.s3.impl": "org.apache.hadoop.fs.viewfs.ViewFileSystemOverloadScheme",
    "spark.hadoop.fs.viewfs.overload.scheme.target.file.impl": "org.apache.hadoop.fs.RawLocalFileSystem",
    "spark.hadoop.fs.viewfs.mounttable.logs.linkFallback": top.as_uri(),
}).getOrCreate()


def rows(first):
    return f"""SELECT CAST(id AS INT) AS id, IF(id % 2 = 0, 'a b/c=%é', NULL) AS depot,
        timestamp'2024-03-01 22:00:00.000999' + make_dt_interval(0, 0, CAST(id AS INT)) AS at,
        CAST(id / 4 AS DECIMAL(9,2)) AS kg, repeat('z', 40) || id AS note,
        named_struct('x', CAST(id AS INT), 'y', array(named_struct('z', id))) AS s FROM range({first}, {first + 60})"""


def make(name, table, using, *changes):
    spark.sql(f"CREATE TABLE {table} {using} AS {rows(0)}")
    for statement in (f"INSERT INTO @ {rows(100)}", "DELETE FROM @ WHERE id % 7 = 0", "UPDATE @ SET kg = -1 WHERE id % 10 = 1", *changes):
        spark.sql(statement.replace("@", table))
    spark.sql("SET spark.sql.parquet.outputTimestampType = TIMESTAMP_MICROS")
    spark.table(table).coalesce(1).write.parquet(str(top / "rows" / name))
    spark.sql("RESET spark.sql.parquet.outputTimestampType")


def delta(name, properties, *changes):
    make(name, f"delta.`{top}/spark/{name}`", f"USING delta PARTITIONED BY (depot) TBLPROPERTIES ('delta.checkpointInterval' = 3, {properties})", *changes)


def iceberg(name, properties, *changes):
    on_read = "'write.delete.mode' = 'merge-on-read', 'write.update.mode' = 'merge-on-read'"
    make(name, f"ice.spark.{name}", f"USING iceberg PARTITIONED BY (depot) TBLPROPERTIES ({on_read}, {properties})", *changes)


evolve = (
    "ALTER TABLE @ RENAME COLUMN kg TO weight", "ALTER TABLE @ RENAME COLUMN depot TO home", "ALTER TABLE @ RENAME COLUMN s.y.element.z TO w",
    "ALTER TABLE @ DROP COLUMN s.x", "ALTER TABLE @ ADD COLUMNS (kg STRING, s.x INT)",
    "ALTER TABLE @ ALTER COLUMN id TYPE BIGINT", "ALTER TABLE @ ALTER COLUMN weight TYPE DECIMAL(12,2)", "DELETE FROM @ WHERE id % 5 = 0",
)
vectors = "'delta.enableDeletionVectors' = true"
delta("delta_parts", vectors, "DELETE FROM @ WHERE id % 5 = 0", "RESTORE TABLE @ TO VERSION AS OF 2")
delta("delta_names", vectors + ", 'delta.columnMapping.mode' = 'name', 'delta.enableTypeWidening' = true, 'delta.checkpointPolicy' = 'v2'", *evolve)
delta("delta_ids", vectors + ", 'delta.columnMapping.mode' = 'id', 'delta.enableTypeWidening' = true, 'delta.checkpoint.writeStatsAsJson' = false", *evolve)
spark.sql("SET spark.sql.parquet.writeLegacyFormat = true")  # Hive's way to write lists and maps
make("delta_legacy", f"delta.`{top}/spark/delta_legacy`", "USING delta TBLPROPERTIES ('delta.columnMapping.mode' = 'name')",
     "ALTER TABLE @ ADD COLUMNS (m MAP<STRING, STRUCT<v: INT>>, l ARRAY<ARRAY<TIMESTAMP>>)", "UPDATE @ SET m = map('k', named_struct('v', id)), l = array(array(at, NULL))",
     "ALTER TABLE @ RENAME COLUMN m.value.v TO u")
spark.sql("RESET spark.sql.parquet.writeLegacyFormat")
repartition = ("ALTER TABLE @ ADD PARTITION FIELD bucket(2, id)", f"INSERT INTO @ {rows(200)}", "DELETE FROM @ WHERE id % 11 = 0")
iceberg("iceberg_positions", "'format-version' = 2, 'write.delete.granularity' = 'partition', 'write.metadata.compression-codec' = 'gzip'", *repartition, *evolve)
iceberg("iceberg_vectors", "'format-version' = 2", "ALTER TABLE @ SET TBLPROPERTIES ('format-version' = 3)", "DELETE FROM @ WHERE id IN (2, 4)")
make("iceberg_v1", "ice.spark.iceberg_v1", "USING iceberg PARTITIONED BY (depot) TBLPROPERTIES ('format-version' = 1)", "ALTER TABLE @ DROP PARTITION FIELD depot", f"INSERT INTO @ {rows(200)}")
for name, properties in {"avro": "'write.format.default' = 'avro'", "variant": "'format-version' = 3"}.items():
    value = "parse_json('1')" if name == "variant" else "1"
    spark.sql(f"CREATE TABLE ice.spark.{name} USING iceberg TBLPROPERTIES ({properties}) AS SELECT {value} AS v")

with tarfile.open(sys.argv[2], "w:bz2", format=tarfile.GNU_FORMAT) as archive:
    for path in sorted(top.rglob("*")):
        if path.is_file() and path.suffix != ".crc" and path.name != "_SUCCESS":
            archive.add(path, path.relative_to(top))
