"""A file gives just its rows, or is refused (promise 40a).

The file has a line of dashes below its header, as from sqlcmd. The control lacks that line.
"""
from plain import plain
from trial import verdict

with plain("a/1") as c:
    def play(table, ruler):
        (path := c.root / f"{table}.csv").write_text(f"id,city,kg\n{ruler}1,Lagos,10\n2,Lyon,9\n")
        loaded = c.run("load", table, path, limit=180)
        assert loaded[0] is not None, loaded
        return loaded[0] == 0 and c.must("sql", "--format", "csv", f"SELECT count(*), max(kg) FROM {table}").splitlines()[1:]

    control = play("control", "")
    assert control == ["2,10"], control
    seen = play("scans", "--,----,--\n")
    verdict(seen is False or seen == control, seen)
