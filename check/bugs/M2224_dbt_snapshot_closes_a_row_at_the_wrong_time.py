"""dbt builds snapshots (promise 39d), and a profile may set time_zone (docs/dbt.md).

A row leaves a snapshot's source, whose updated_at is a TIMESTAMPTZ. Its dbt_valid_to must be the time of that run.
The profile's zone is Asia/Tokyo, and UTC in the control. It needs bin/tools/dbt.
"""
from pathlib import Path

from plain import plain
from trial import verdict

with plain("a/1", "b/1") as c:
    project = c.root / "p"

    def write(name, text):
        (project / name).parent.mkdir(parents=True, exist_ok=True)
        (project / name).write_text(text)

    def build():
        code, out, error = c.run("env", "--", "env", "PYTHONDONTWRITEBYTECODE=1", f"PYTHONPATH={Path('adapters/dbt-braid').resolve()}",
                                 Path("bin/tools/dbt").resolve(), "build", "--project-dir", project, "--profiles-dir", project, limit=300)
        assert "TOTAL=" in out, (code, out, error)
        return code

    def rows(query):
        return c.must("sql", "--format", "csv", query).splitlines()[1:]

    write("dbt_project.yml", "name: p\nprofile: p\nflags: {send_anonymous_usage_stats: false}\n")
    write("profiles.yml", "p:\n  target: night\n  outputs:\n    night: {type: braid}\n")
    write("snapshots/history.sql", "{% snapshot history %}"
          "{{ config(unique_key='id', strategy='timestamp', updated_at='changed', hard_deletes='invalidate') }}\n"
          "SELECT * FROM public.customers\n{% endsnapshot %}")

    def hours_valid(schema, zone):
        write("profiles.yml", f"p:\n  target: night\n  outputs:\n    night: {{type: braid, schema: {schema}, time_zone: {zone}}}\n")
        rows("CREATE OR REPLACE TABLE customers AS SELECT range AS id, now() AS changed FROM range(2)")
        assert build() == 0
        rows("DELETE FROM customers WHERE id = 1")
        assert build() == 0
        return rows(f"SELECT round((epoch(dbt_valid_to) - epoch(dbt_valid_from)) / 3600)::INT FROM {schema}.history WHERE id = 1")

    assert hours_valid("control", "UTC") == ["0"]
    seen = hours_valid("tokyo", "Asia/Tokyo")
    verdict(seen == ["0"], f"a row that lived for some seconds was valid for {seen} hours")
