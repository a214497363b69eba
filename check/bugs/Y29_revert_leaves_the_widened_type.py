"""After `revert`, the table has its old rows again, and a job gives what it gave before (promises 17b and 1).

A correction has been through a spreadsheet, which wrote a shipment's number as 1.23457E+11. It is loaded with --replace, and reverted.
In the control the correction keeps the number.
"""
import json

from plain import plain
from trial import *

with plain("a/1") as c:
    def play(table, spelled):
        for folder, row in ("first", "123456789012,5"), ("corrected", f"{spelled},6"):
            (path := c.root / table / folder / "day=2027-01-04").mkdir(parents=True)
            (path / "rows.csv").write_text(f"id,kg\n{row}\n")
        c.must("load", table, c.root / table / "first")
        replaced = c.run("load", table, path, "--replace", "--json")
        c.must(*(("revert", table, json.loads(replaced[1])["load"]) if replaced[0] == 0 else ("forgo", table)))
        return c.sql(f"SELECT 'S' || id, kg FROM {table}")[1]

    control = play("control", "123456789012")
    assert control == ["S123456789012,5"], control
    reverted = play("mangled", "1.23457E+11")
    verdict(reverted == control, reverted)
