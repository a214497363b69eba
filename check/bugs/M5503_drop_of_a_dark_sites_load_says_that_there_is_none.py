"""A site that is cut off confirms a load by mistake, and an administrator at another site drops that load by its id.

The drop says "not found", and says nothing of the site that it could not ask. When the site returns, the rows are in every answer.
The drop should take effect, or say that site c is out of reach and may have the load. The control does the same without the cut.
"""
import json
import re

from trial import cluster, eventually, verdict


def load_and_drop(t, name):
    load = json.loads(t.must("c", "load", "--json", "t", t.file(f"{name}.csv", f"k\n{len(name)}00\n")))["load"]
    return t.at("a", "drop", "--table", "t", "--load", load)


with cluster() as t:
    t.must("c", "load", "t", t.file("good.csv", "k\n1\n"))
    assert load_and_drop(t, "bad")[0] == 0 and t.rows("SELECT sum(k) FROM t") == ["1"]
    t.event("cut: c, for: 40s")
    eventually(lambda: t.at("c", "policy", "--patience", "3s")[0] == 5, "site c was out of reach")
    code, _, error = load_and_drop(t, "worse")
    rows = t.rows("SELECT sum(k) FROM t", limit=120)
    assert rows, "the job did not finish"
verdict(rows == ["1"] or code != 0 and bool(re.search(r"\bc\b|reach", error)), f"the drop exited with {code} and said {error!r}; the sum is then {rows}")
