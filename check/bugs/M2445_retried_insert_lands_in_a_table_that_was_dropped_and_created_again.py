"""A retry is refused if a later night has overtaken it (promise 19m).

Each night makes an empty table with DROP and CREATE, and a folder then fills it. One night fails on a bad row, and the next succeeds.
The first night's folder is retried, and must not add to the second night's table. The control uses CREATE OR REPLACE.
"""
from plain import plain
from trial import verdict

with plain("a/1") as c:
    def play(table, *statements):
        (folder := c.root / table).mkdir()
        (folder / f"{table}_night.sql").write_text(f"INSERT INTO {table} SELECT k::INT FROM {table}_in WHERE day = $day")

        def fill(number, *flags):
            return c.run("submit", folder, "--param", f"day=2027-01-0{number}", "--request-id", f"{table}-{number}", *flags, limit=300)[0]

        c.must("sql", f"CREATE TABLE {table}_in AS FROM (VALUES (DATE '2027-01-01', 'ten'), (DATE '2027-01-02', '20')) v(day, k)")
        for number, code in (1, 1), (2, 0):
            for statement in statements:
                c.must("sql", statement.format(table))
            assert fill(number) == code
        c.must("sql", f"UPDATE {table}_in SET k = '10' WHERE k = 'ten'")
        assert fill(1, "--retry") is not None
        return c.must("sql", "--format", "csv", f"SELECT k FROM {table} ORDER BY k").split()[1:]

    assert play("control", "CREATE OR REPLACE TABLE {} AS SELECT 0 AS k LIMIT 0") == ["20"]
    seen = play("tonight", "DROP TABLE IF EXISTS {}", "CREATE TABLE {} AS SELECT 0 AS k LIMIT 0")
    verdict(seen == ["20"], f"the second night's table has {seen}")
