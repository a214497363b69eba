"""An INTERVAL whose hours come to over 292 years reaches a Python function as another value, which may be negative.

A function that returns its argument should give the same value, or the job should fail. The control has 2 million hours, and the trigger 3 million.
"""
from handlers import call, python_cluster
from trial import verdict


def hours(c, n):
    return call(c, "(i INTERVAL) RETURNS INTERVAL", "(i): return i", f"epoch(f(to_hours({n} + k)))::BIGINT // 3600 - k")


with python_cluster() as c:
    assert (control := hours(c, 2_000_000)) == ["2000000"] * 6, control
    seen = hours(c, 3_000_000)
verdict(seen in (None, ["3000000"] * 6), f"3,000,000 hours came back as {seen}")
