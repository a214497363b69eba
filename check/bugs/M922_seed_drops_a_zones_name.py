"""A seed "fails if a type without a time zone would drop an offset" (docs/dbt.md).

Its two times are eight hours apart, by the names of their zones. The control gives the offsets as numbers. It needs bin/tools/dbt.
"""
from plain import plain
from seeds import seeded
from trial import verdict

with plain("a/1") as c:
    rows = seeded(c, "timestamp", control=["2027-01-04 10:00:00+01:00"], sound=["2027-01-04 10:00:00"],
                  named=["2027-01-04 10:00:00 Europe/Berlin", "2027-01-04 10:00:00 Asia/Tokyo"])
    assert rows["control"] is None and rows["sound"], rows
    verdict(rows["named"] is None or len(set(rows["named"])) == 2, rows)
