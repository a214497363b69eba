"""A failed load holds no job on a day whose files the table has, also after those rows have moved to an heir and the drain was undone.

Site a loads its whole folder every night, and tonight's day has a crashed writer's leavings. The control is the same failure, in another table, before the drain.
"""
from trial import *

with cluster("abcd") as t:
    def holds_an_old_day(table):
        t.file(f"{table}/day=2026-12-04/_temporary/0/part.csv", "k\nnew\n")
        assert t.at("a", "load", table, t.root / "files" / table)[0] != 0
        code, _, error = t.at("b", "sql", "--deadline", "10s", f"SELECT count(*) FROM {table} WHERE day = '2026-12-01'")
        return error.splitlines()[0] if code != 0 else None

    for table in ("control", "moved"):
        for day in (1, 2, 3):
            t.file(f"{table}/day=2026-12-0{day}/0.csv", f"k\nold{day}\n")
        t.must("a", "load", table, t.root / "files" / table)
    assert not holds_an_old_day("control")
    t.must("a", "drain", "a", "--to", "b")
    t.must("a", "drain", "a", "--undo")
    held = holds_an_old_day("moved")
    verdict(not held, held or "the job on the old day finished")
