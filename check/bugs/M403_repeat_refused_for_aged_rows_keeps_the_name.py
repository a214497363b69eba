"""A refused submission counts as a failed job of its name (promise 13), also if it is a repeat over a table's oldest date, which was dropped (promise 16)."""
from trial import *

with cluster("a", disk="1g") as t:
    for day in (1, 2):
        t.file(f"parted/day=2020-01-0{day}/0.csv", f"x\n{day}\n")
    t.must("a", "load", "parted", t.root / "files/parted")
    night = "submit", "--wait", "--name", "total", "--request-id", "night-1", "SELECT sum(x) FROM parted"
    t.must("a", *night)
    t.must("a", "drop", "--table", "parted", "--partition", "day=2020-01-01")
    code, _, error = t.at("a", *night)
    assert code != 0 and "dropped" in error, (code, error)
    code, rows, error = t.at("a", "sql", "--format", "csv", "FROM total")
    assert code != 0 or "out of date" in error, error
    verdict(code != 0, f"after the refusal, a query on the name gives {rows.split()[1:]}")
