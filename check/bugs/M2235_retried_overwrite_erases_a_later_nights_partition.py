"""A retry is refused if a later night has changed a table that the job would replace (docs/scheduling.md, promises 19e and 19m).

Each night overwrites its month's partition with the month to date. Night 1 fails on a bad row, which is mended, and night 2 succeeds.
Night 1 is then retried, and the table must keep night 2's rows. The control has no partitions.
"""
from plain import plain
from trial import verdict

with plain("a/1", "b/1") as c:
    def play(table, layout, partition):
        (folder := c.root / table).mkdir()
        (folder / f"{table}_rows.sql").write_text(f"INSERT OVERWRITE {table} {partition} SELECT date_trunc('month', day), kg FROM {table}_in "
                                                  "WHERE day BETWEEN date_trunc('month', $day::DATE) AND $day")

        def night(day, *flags):
            return c.run("submit", folder, "--param", f"day=2027-01-0{day}", "--request-id", f"{table}-{day}", *flags, limit=300)[0]

        def rows():
            return c.must("sql", "--format", "csv", f"SELECT kg FROM {table} ORDER BY kg").split()[1:]

        c.must("sql", f"CREATE TABLE {table} {layout} AS SELECT NULL::DATE AS month, 0 AS kg WHERE false")
        c.must("sql", f"CREATE TABLE {table}_in AS FROM (VALUES (DATE '2027-01-01', 'ten'), ('2027-01-02', '20')) v(day, kg)")
        assert night(1) == 1
        c.must("sql", f"UPDATE {table}_in SET kg = '10' WHERE kg = 'ten'")
        assert night(2) == 0 and rows() == ["10", "20"]
        assert night(1, "--retry") is not None
        return rows()

    assert play("control", "", "") == ["10", "20"]
    seen = play("monthly", "PARTITIONED BY (month)", "PARTITION (month)")
    verdict(seen == ["10", "20"], f"night 2 wrote 10 and 20; after the retry of night 1, the table has {seen}")
