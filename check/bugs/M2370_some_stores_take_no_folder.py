"""`braid get` should write a folder to a store that refuses If-None-Match, and `braid attach` should work with a directory bucket's rule for prefixes.

The controls use the same store without those rules.
"""
import os

from plain import plain
from sources import Store, configure
from trial import verdict

store = Store({"t/depot=1/0.csv": b"k\n1\n"})
os.environ.update(AWS_ENDPOINT_URL_S3=store.url, AWS_ENDPOINT_URL=store.url, AWS_ACCESS_KEY_ID="none", AWS_SECRET_ACCESS_KEY="none", AWS_REGION="us-east-1")

with plain("a/1") as c:
    configure(c, {"a/1": store.settings})
    c.must("submit", "--wait", "--name", "one", "SELECT 1 AS k")
    c.must("get", "one", "s3://logs/control/")
    store.refuse = lambda request: (400, "NotImplemented") if "If-None-Match" in request.headers else None
    saved = c.run("get", "one", "s3://logs/out/", limit=180)
    c.must("attach", "control", "s3://logs/t/depot=1")
    store.refuse = lambda request: None if (request.query.get("prefix") or "/").endswith("/") else (400, "InvalidRequest")
    attached = c.run("attach", "t", "s3://logs/t/depot=1", limit=180)
    assert None not in (saved[0], attached[0]), (saved, attached)
verdict(saved[0] == attached[0] == 0, (saved, attached))
