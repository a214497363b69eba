"""A SQL table may have a column named braid_rejected_line. Jobs then take its rows for rejected lines, and leave them out without a warning.

The statement should be refused, as a file with that column is, or the rows should count.
"""
from guarding import rows
from plain import plain
from trial import verdict

with plain("a/1") as c:
    def count(table, column):
        if c.run("sql", f"CREATE TABLE {table} AS SELECT range AS id, range + 1 AS {column} FROM range(5)")[0] == 3:
            return None
        return rows(c, f"SELECT count(*) FROM {table}")

    assert count("plain_name", "rejected_line") == ["5"]
    seen = count("reserved_name", "braid_rejected_line")
    verdict(seen in (None, ["5"]), f"a table of 5 rows counts {seen}")
