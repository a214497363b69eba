"""A --date-format is heeded, or the load is refused (docs/files.md).

The times have milliseconds, and the format ends in %f. The control has microseconds.
"""
from plain import plain
from trial import verdict

with plain("a/1") as c:
    def play(table, fraction):
        (path := c.root / f"{table}.csv").write_text(f"id,seen\n1,31.01.2027 12:05:00.{fraction}\n2,04.02.2027 12:05:00.{fraction}\n")
        loaded = c.run("load", table, path, "--date-format", "%d.%m.%Y %H:%M:%S.%f", limit=180)
        assert loaded[0] is not None, loaded
        return loaded[0] == 0 and c.must("sql", "--format", "csv", f"SELECT arg_max(id, seen) FROM {table}").splitlines()[1:]

    control = play("control", "123456")
    assert control == ["2"], control
    seen = play("scans", "123")
    verdict(seen is False or seen == control, seen)
