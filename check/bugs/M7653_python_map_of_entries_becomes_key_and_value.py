"""A Python function's map must keep its entries, if they are dicts with a key and a value, as pyarrow accepts and DuckDB's map_entries spells them.

The control gives the entries as tuples.
"""
from handlers import call, python_cluster
from trial import verdict

SIGNATURE, WANT = "(k BIGINT) RETURNS MAP(VARCHAR, VARCHAR)", [f"{{a={k}}}" for k in range(6)]

with python_cluster() as c:
    assert (control := call(c, SIGNATURE, "(k): return [[('a', str(v))] for v in k.to_pylist()]", "f(k)::VARCHAR")) == WANT, control
    got = call(c, SIGNATURE, "(k): return [[{'key': 'a', 'value': str(v)}] for v in k.to_pylist()]", "f(k)::VARCHAR")
verdict(got in (None, WANT), f"the maps are {WANT}, and braid gives {got}")
