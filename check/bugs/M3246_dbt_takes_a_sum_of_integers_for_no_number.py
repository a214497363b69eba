"""dbt's `is_number()` holds for a sum of integers and for a TINYINT, as it did in 571efa79.

The control casts those columns to BIGINT. It needs bin/tools/dbt. `$ADAPTER` names another release's adapter.
"""
import os
from pathlib import Path

from plain import plain
from trial import verdict

TOTAL = """{{ config(materialized='table') }} SELECT 0
{% for column in adapter.get_columns_in_relation(ref('NAME')) if column.is_number() %} + {{ column.quoted }}{% endfor %} AS total FROM {{ ref('NAME') }}"""

with plain("a/1") as c:
    project, adapter = c.root / "p", Path(os.environ.get("ADAPTER", "adapters/dbt-braid")).resolve()
    (project / "models").mkdir(parents=True)
    (project / "dbt_project.yml").write_text("name: p\nprofile: p\nflags: {send_anonymous_usage_stats: false}\n")
    (project / "profiles.yml").write_text("p:\n  target: night\n  outputs:\n    night: {type: braid}\n")
    c.load("a", "t", [100])
    for name, cast in ("control", "::BIGINT"), ("summed", ""):
        query = f"SELECT 'x' AS label, count(*) AS a, 10::TINYINT{cast} AS b, sum(k){cast} AS c FROM t"
        (project / f"models/{name}.sql").write_text("{{ config(materialized='table') }} " + query)
        (project / f"models/{name}_total.sql").write_text(TOTAL.replace("NAME", name))
    c.must("env", "--", "env", "PYTHONDONTWRITEBYTECODE=1", f"PYTHONPATH={adapter}",
           Path("bin/tools/dbt").resolve(), "build", "--project-dir", project, "--profiles-dir", project, limit=300)
    control, summed = (c.must("sql", "--format", "csv", f"FROM {name}_total").split()[1] for name in ("control", "summed"))
assert control == "111", control
verdict(summed == control, f"the numeric columns add up to {control}, and the model has {summed}")
