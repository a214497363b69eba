"""A query is refused only if DuckDB would round its string beside a number of 38 digits (docs/clients.md).

The parameter is only compared with a column, and is not rounded. The control's has fewer places.
"""
import sys
from plain import plain
from trial import verdict

CLIENT = r'''
import decimal, psycopg, sys
db = psycopg.connect(autocommit=True)
try:
    print(db.execute("SELECT coalesce(sum(k), 0.000) FROM t WHERE k > %s", [decimal.Decimal(sys.argv[1])]).fetchone()[0])
except psycopg.Error as error:
    print(error)
'''

with plain("a/1") as c:
    c.load("a", "t", ["0.25", "1.50"], "", "--type", "k=DECIMAL(10,2)")
    total = lambda limit: c.must("env", "--", sys.executable, "-c", CLIENT, limit)
    assert total("0.5") == "1.50", "the control failed"
    got = total("0.251")
verdict(got == "1.50", f"the sum is 1.50, and the answer {got}")
