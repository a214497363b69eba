"""A cast of numbers to numeric keeps all their places, or is refused (docs/clients.md, M602).

Each query takes 0.2514 out of a struct that is written in the SQL, and must give that, or fail. The control takes it out of a list.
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
    assert not wrong_among("[0.2514][1]"), "the control failed"
    wrong = wrong_among("({'a': 0.2514}).a", "{'a': 0.2514}['a']")
verdict(not wrong, f"in place of 0.2514: {wrong}")
