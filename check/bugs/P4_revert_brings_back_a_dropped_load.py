"""Rows of a load that was dropped never return (promise 38c); "a drop cannot be undone" (`braid drop --help`).

A load of two days must go, and one of its days has been replaced meanwhile. `drop --load` says that it has dropped the load. Then the replacement is reverted.
The drop or the revert may be refused, but the dropped load's rows must not come back. The control drops the same rows by their partitions.
"""
import json

from plain import plain
from trial import *

with plain("a/1") as c:
    def play(table, by_load):
        def load(folder, rows, *flags):
            for day, value in rows.items():
                (path := c.root / table / folder / f"day=2027-01-0{day}" / "rows.csv").parent.mkdir(parents=True)
                path.write_text(f"k\n{value}\n")
            return json.loads(c.must("load", table, c.root / table / folder, "--json", *flags, site="a"))["load"]

        load("earlier", {3: "earlier"})
        unwanted = load("unwanted", {4: "unwanted4", 5: "unwanted5"})
        replacement = load("corrected", {4: "corrected"}, "--replace")
        drops = [["--load", unwanted]] if by_load else [["--partition", f"day=2027-01-0{day}"] for day in (4, 5)]
        dropped = all(c.run("drop", "--table", table, *drop)[0] == 0 for drop in drops)
        c.run("revert", table, replacement, site="a")
        code, rows, _ = c.sql(f"SELECT k FROM {table} ORDER BY k")
        assert code == 0
        return dropped, rows

    assert (control := play("control", False)) == (True, ["earlier"]), control
    dropped, rows = play("scans", True)
verdict(not dropped or not any("unwanted" in row for row in rows), f"the load was dropped, and after the revert the table has {rows}")
