"""A cast to numeric must state a width if it computes with a fraction, so that none is rounded silently (docs/clients.md, M601).

The only row has k = 1, so each query must give 0.2514, or fail. The control asks for the same median without WITHIN GROUP.
"""
import json, sys
from plain import plain
from trial import verdict

CLIENT = r'''
import json, psycopg, sys
db = psycopg.connect(autocommit=True)
def ask(value):
    try:
        return float(db.execute(f"SELECT {value}::numeric FROM t").fetchone()[0])
    except psycopg.errors.FeatureNotSupported:
        return None
print(json.dumps({value: ask(value) for value in sys.argv[1:]}))
'''

with plain("a/1") as c:
    c.load("a", "t", [1])
    wrong_among = lambda *values: {value: got for value, got in json.loads(c.must("env", "--", sys.executable, "-c", CLIENT, *values)).items() if got not in (0.2514, None)}
    assert not wrong_among("median(k * 0.2514)"), "the control failed"
    wrong = wrong_among("percentile_cont(0.5) WITHIN GROUP (ORDER BY k * 0.2514)", "(mode() WITHIN GROUP (ORDER BY k * 0.2514))")
verdict(not wrong, f"in place of 0.2514: {wrong}")
