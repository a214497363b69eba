"""A site that can be dialled but cannot dial out stops no job that reads a made table, which is at a second site too (promise 21).

The control is that the table can be read before the fault.
"""
import json, time
from trial import *

QUERY = "SELECT count(*) FROM (SELECT id % 50000 AS g, max(v) FROM made WHERE id >= {} GROUP BY g)"

with cluster("abc") as c:
    c.must("a", "sql", "CREATE TABLE made AS SELECT range AS id, hash(range) AS v FROM range(200000)")
    shut = json.loads(c.must("a", "get", "made", c.root / "got", "--json"))["parts"][0]["sites"][0]
    home = next(site for site in c.sites if site != shut)
    assert c.rows(QUERY.format(0), site=home) == ["50000"]
    others = " ".join(str(net) for net, site in enumerate(c.sites) if site != shut)
    rules = f"for net in {others}; do ip rule add pref 5 to 198.18.$net.0/24 ipproto tcp dport 20000-20010 unreachable; done"
    assert c.lab("exec", shut, "--", "sh", "-ec", rules)[0] == 0
    time.sleep(12)
    c.must(home, "submit", "--name", "after", QUERY.format(-1))
    right = c.at(home, "wait", "after", limit=75)[0] == 0 and c.must(home, "get", "after", "-").splitlines()[1:] == ["50000"]
    verdict(right, f"with {shut} shut in: " + c.at(home, "status", "after")[1].splitlines()[0])
