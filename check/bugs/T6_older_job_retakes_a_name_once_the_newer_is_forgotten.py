"""A name gives its newest job's output or an error, and an older job never retakes it (promise 13).

The policy's `history` is short. A first `rollup` waits for a late site. A corrected `rollup` is submitted, and fails. Its record then leaves `braid jobs`, and after
that the late site loads, so that the first job finishes. `get rollup` should still give an error. The control is the same with the default history.
"""
import json
from concurrent.futures import ThreadPoolExecutor

from plain import plain
from trial import verdict


def play(short_history):
    with plain("a/1", "b/1", "c/1") as c:
        if short_history:
            c.must("policy", "--history", "3s")
        for site in "ab":
            c.load(site, "t", [ord(site)], "day=2027-01-04")
        c.load("a", "t", [2], "day=2027-01-05")
        first = json.loads(c.must("submit", "--json", "--name", "rollup", "SELECT 'uncorrected' AS run, sum(k) FROM t WHERE day = '2027-01-05'").splitlines()[0])["id"]
        assert c.run("submit", "--wait", "--name", "rollup", "SELECT error('the corrected run fails')")[0] == 1
        if short_history:
            c.pass_history()
        c.load("b", "t", [3], "day=2027-01-05")
        c.must("wait", first)
        code, out, error = c.run("get", "rollup", "-")
        return code != 0, f"`get rollup` exits with {code}: {' '.join(out.split()) or error}"


with ThreadPoolExecutor() as both:
    control, seen = both.map(play, [False, True])
assert control[0], control
verdict(*seen)
