"""What a run does with the backup of one that was killed, and with columns that it adds."""

import pytest
from dbt.tests.util import run_dbt

# Each is what someone does to a model after the kill, and the rows that a failed run must then leave.
AFTERWARDS = {
    "untouched": ([], [1]),
    "replaced": (["create or replace table MODEL as select 7 as k"], [7]),
    "added_to": (["insert into MODEL values (7)"], [2, 7, 20]),
    "emptied": (["truncate MODEL"], []),
    "swapped": (["create table MODEL_new as select 7 as k", "drop table MODEL", "alter table MODEL_new rename to swapped"], [7]),
}
# The first hook of the second run writes to its model. The other hides the backup from that run's end, so that the test
# can leave just what a kill during the hooks leaves.
MODEL = """{{ config(materialized='table', post_hook=[
  "insert into {{ this }} select 20 where {{ var('k') }} = 2",
  "{% if var('k') == 2 %} alter table {{ this.schema }}.{{ this.name }}__dbt_backup rename to {{ this.name }}_kept {% endif %}",
]) }} select {{ var('k') }} as k"""


class TestAfterAKill:
    @pytest.fixture(scope="class")
    def models(self):
        return {f"{name}.sql": MODEL for name in AFTERWARDS}

    def test_only_the_killed_runs_own_rows_are_undone(self, project):
        for k in 1, 2:
            run_dbt(["run", "--vars", f"k: {k}"])
        for name, (statements, _) in AFTERWARDS.items():
            for statement in [f"alter table MODEL_kept rename to {name}__dbt_backup", *statements]:
                project.run_sql(statement.replace("MODEL", f"{project.test_schema}.{name}"))
        failures = run_dbt(["run", "--vars", "k: typo"], expect_pass=False)
        for failure in failures:
            assert ("others have written" if failure.node.name in ("added_to", "emptied") else "typo") in failure.message
        for name, (_, want) in AFTERWARDS.items():
            got = project.run_sql(f"select k from {project.test_schema}.{name} order by k", fetch="all")
            assert (name, [k for (k,) in got]) == (name, want)


TYPES = [
    "boolean", "blob", "uuid", "varchar", "tinyint", "utinyint", "smallint", "usmallint", "integer", "uinteger", "bigint", "ubigint", "hugeint",
    "uhugeint", "bignum", "float", "double", "decimal(30, 9)", "decimal(30, 9)[]", "date", "time", "time_ns", "timetz", "interval", "timestamp",
    "timestamp_s", "timestamp_ms", "timestamp_ns", "timestamptz", "timestamptz_ns", "timestamp_ns[]", "integer[]", "integer[2]", "varchar[2]",
    "json", "json[]", "struct(a hugeint)", "map(varchar, integer)",
]  # fmt: skip


class TestAddedColumns:
    @pytest.fixture(scope="class")
    def models(self):
        added = "".join(f", null::{name} as c{i}" for i, name in enumerate(TYPES))
        config = "{{ config(materialized='incremental', on_schema_change=var('approach')) }}"
        return {"grown.sql": config + "select 1 as k {% if is_incremental() %}" + added + "{% endif %}", "whole.sql": f"{config} select 1 as k {added}"}

    def test_an_added_column_has_the_type_that_the_query_gives(self, project):
        for approach in "fail", "append_new_columns", "fail":
            run_dbt(["run", "--vars", f"approach: {approach}"])
        grown, whole = (project.run_sql(f"select typeof(columns(*)) from {project.test_schema}.{name} limit 1", fetch="one") for name in ("grown", "whole"))
        assert len(grown) == len(TYPES) + 1 and grown == whole
