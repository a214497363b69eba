"""An output has its query's columns and types (promise 1a), so the parts of a downloaded folder agree on them, and can be read together.

That must hold for a HUGEINT of which only some values have 39 digits. A job that fails, and says why, would do too.
"""
import duckdb
from plain import plain
from trial import duck, verdict

with plain("a/1") as c:
    duck(f"COPY (SELECT range AS k, md5(range::VARCHAR) AS s FROM range(600000)) TO '{c.root}/t.parquet'")
    c.must("load", "t", c.root / "t.parquet")

    def types(name, shift):
        code, _, error = c.run("submit", "--wait", "--name", name, f"SELECT hash(k)::HUGEINT << {shift} AS id, s FROM t ORDER BY id")
        if code != 0:
            assert name != "control", error
            verdict("HUGEINT" in error, error)
        c.must("get", name, f"{c.root / name}/")
        return dict(duck(f"SELECT duckdb_type, count(*) FROM parquet_schema('{c.root / name}/*.parquet') WHERE name = 'id' GROUP BY ALL"))

    control = types("control", 32)
    assert len(control) == 1 and sum(control.values()) > 2, control
    found = types("wide", 63)
    try:
        read = duck(f"SELECT count(id) FROM '{c.root}/wide/*.parquet' WHERE id::HUGEINT >= 0")
    except duckdb.Error as error:
        read = str(error).splitlines()[0][-200:]
    verdict(len(found) == 1 and read == [(600000,)], f"the parts by their type of id are {found}; DuckDB reads the folder as: {read}")
