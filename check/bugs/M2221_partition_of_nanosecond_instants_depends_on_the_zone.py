"""A table ends up as DuckDB's would, and only deleted rows go (promises 19e and 19i). A job's time zone does not shift partitions.

A table is partitioned by hour, as a TIMESTAMPTZ_NS. One row is deleted, and a user in Berlin then reads the table and updates it.
The control has a TIMESTAMPTZ. To refuse such a partition column is right too.
"""
from plain import plain
from trial import verdict

with plain("a/1", "b/1") as c:
    def sql(text, zone="UTC"):
        return " ".join(c.must("sql", "--format", "csv", "--time-zone", zone, text).splitlines()[1:])

    def play(type_):
        code, _, error = c.run("sql", "CREATE OR REPLACE TABLE t PARTITIONED BY (hour) AS SELECT range AS id, 0 AS kg, "
                               f"('2027-01-01 0' || range || ':00:00+00')::{type_} AS hour FROM range(4)", limit=120)
        if code and "cannot be partitioned" in error:
            return None
        assert code == 0, error
        sql("DELETE FROM t WHERE id = 1")
        read = sql("SELECT id FROM t ORDER BY id", "Europe/Berlin")
        sql("DELETE FROM t WHERE id IN (0, 2)")
        sql("INSERT INTO t VALUES (4, 0, '2027-01-01 03:00:00+00')")
        sql("UPDATE t SET kg = 1 WHERE id = 4", "Europe/Berlin")
        return read, sql("SELECT id FROM t ORDER BY id")

    wanted = "0 2 3", "3 4"
    assert play("TIMESTAMPTZ") == wanted
    seen = play("TIMESTAMPTZ_NS")
    verdict(seen in (wanted, None), f"the ids in Berlin after the DELETE, and in UTC after the UPDATE, are {seen} for {wanted}")
