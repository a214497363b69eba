"""The store refuses one of a site's two nodes, as S3 does one whose clock is wrong. The other can list and read, so jobs should finish. Each node has its turn.
"""
import json

from plain import plain
from sources import Store, configure
from trial import eventually, verdict

objects = {"t/0.csv": b"k\n1\n"}
stores = {node: Store(objects) for node in ("a/1", "a/2")}

with plain(*stores) as c:
    configure(c, {node: store.settings for node, store in stores.items()})
    c.must("attach", "t", "s3://logs/t")
    assert c.sql("SELECT sum(k) FROM t", limit=180)[1] == ["1"]

    def finishes_without(store):
        refused, name = [], f"job{next(c.serial)}"

        def refuse(request):
            if "list-type" in request.query:
                refused.append(request.path)
                return 403, "RequestTimeTooSkewed"

        def has_finished():
            return json.loads(c.must("status", "--json", name))["job"]["state"] == "finished"

        store.refuse = refuse
        c.must("submit", "--name", name, "SELECT sum(k) FROM t")
        eventually(lambda: has_finished() or len(refused) >= 5, "the job finished, or one node was refused five listings")
        finished = has_finished()
        store.refuse = lambda _: None
        return finished

    got = {node: finishes_without(store) for node, store in stores.items()}
verdict(all(got.values()), f"whether a job finished, by the node that was refused: {got}")
