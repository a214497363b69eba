"""A parameter of no stated type is not rounded when it reaches a comparison through VALUES.

Postgres takes such a parameter for text, and refuses to compare it with a number. Braid must give the exact count, or an error. The control sends the number with its type.
"""
import json
from trial import *

CLIENT = r'''
import json, psycopg, sys
db, kind = psycopg.connect(autocommit=True), {"typed": float, "untyped": str}[sys.argv[1]]
try:
    print(db.execute("SELECT count(*) FROM crates JOIN (VALUES (%s)) v(x) ON kg = x", [kind(2.6)]).fetchone()[0])
except psycopg.Error:
    print("null")
'''

with cluster("a") as t:
    t.table("crates", "SELECT 3 AS kg")
    ask = lambda kind: json.loads(t.must("a", "env", "--", Path("bin/tools/python/bin/python").absolute(), "-B", "-c", CLIENT, kind))
    assert ask("typed") == 0
    count = ask("untyped")
verdict(count in (0, None), f"for one row with kg 3, a join on kg = 2.6 counted {count}")
