"""When an incremental model's types change, "a value that a cast would change fails the model" (docs/dbt.md). It needs bin/tools/dbt.

On the second night the query gives a column as text, as when its source has widened. The adapter skips its check for text, and INSERT casts it.
So '1.005' is stored as 1.01, a time of day is cut off, and an offset is dropped. The control has the same price as a number.
"""
from client_sessions import *

# The first night's value, the second's, and what is true of the second if it has been kept.
MODELS = {
    "control": ("2.75::decimal(10, 2)", "1.005::double", "v::DOUBLE = 1.005"),
    "price": ("2.75::decimal(10, 2)", "'1.005'", "v::DOUBLE = 1.005"),
    "day": ("date '2027-01-04'", "'2027-01-05 23:30:00'", "v::TIMESTAMP = TIMESTAMP '2027-01-05 23:30:00'"),
    "seen": ("timestamp '2027-01-04 10:00'", "'2027-01-05 23:30:00+05'", "v::TIMESTAMPTZ = TIMESTAMPTZ '2027-01-05 23:30:00+05'"),
    "id": ("0.5::double", "'9007199254740993'", "v::HUGEINT = 9007199254740993"),
}

with serving() as c:
    dbt = Dbt(c.root / "p")
    for night in 0, 1:
        for name, values in MODELS.items():
            dbt.write(f"models/m_{name}.sql", f"{{{{ config(materialized='incremental') }}}} select {night} as night, {values[night]} as v")
        told = dbt("run")
        assert night == 1 or set(told.values()) == {"success"}, dbt.said
    changed = {name: (sent, rows[0][0]) for name, (_, sent, kept) in MODELS.items() if (rows := run(f"SELECT v::VARCHAR FROM mart.m_{name} WHERE night = 1 AND NOT ({kept})"))}
    assert "control" not in changed, changed
verdict(not changed, f"these values were sent and stored: {changed}; dbt said {[told['m_' + name] for name in changed]}")
