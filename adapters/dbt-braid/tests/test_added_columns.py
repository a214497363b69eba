"""What a run does with columns that it adds."""

import pytest
from dbt.tests.util import run_dbt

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
