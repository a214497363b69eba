"""A refused submission counts as a failed job of its name (promise 13), also if it is a repeat over rows that were dropped (promise 16)."""
from trial import *

with cluster("a", disk="1g") as t:
    for part in (1, 2):
        t.file(f"parted/part={part}/0.csv", f"x\n{part}\n")
    t.must("a", "load", "parted", t.root / "files/parted")
    night = "submit", "--wait", "--name", "total", "--request-id", "night-1", "SELECT sum(x) FROM parted"
    t.must("a", *night)
    t.must("a", "drop", "--table", "parted", "--partition", "part=2")
    code, _, error = t.at("a", *night)
    assert code != 0 and "dropped" in error, (code, error)
    rows = t.rows("FROM total")
    verdict(rows is None, f"after the refusal, a query on the name gives {rows}")
