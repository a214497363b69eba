"""Each strategy on a partitioned model, over two nights of which the second corrects a day, empties one and adds one."""

import pytest
from dbt.tests.util import run_dbt

FIRST = "('2027-01-01', 'HAM', 1), ('2027-01-02', 'HAM', 2), ('2027-01-02', 'LOS', 3), ('2027-01-03', 'HAM', 4)"
SECOND = "('2027-01-02', 'HAM', 5), ('2027-01-04', 'HAM', 6), ('2027-01-04', 'LOS', 7)"
STRATEGIES = {
    "appended": ("incremental_strategy='append'", "1 2 3 4 5 6 7"),
    "merged": ("unique_key=['day', 'depot'], grants={'select': []}, on_schema_change='fail'", "1 3 4 5 6 7"),
    "reinserted": ("incremental_strategy='delete+insert', unique_key='depot'", "5 6 7"),
    "overwritten": ("incremental_strategy='insert_overwrite'", "1 4 5 6 7"),
    "batched": ("incremental_strategy='microbatch', event_time='day', begin='2027-01-01', batch_size='day'", "1 5 6 7"),
}


class TestPartitionedModels:
    @pytest.fixture(scope="class")
    def models(self):
        model = "{{ config(materialized='incremental', partition_by='day', SETTINGS) }} select * from {{ ref('scans') }} -- the end"
        return {
            "scans.sql": "{{ config(materialized='table', event_time='day') }} "
            "select day::date as day, depot, kg from (values {{ var('rows') }}) v(day, depot, kg)",
            **{f"{name}.sql": model.replace("SETTINGS", settings) for name, (settings, _) in STRATEGIES.items()},
        }

    @pytest.fixture(scope="class")
    def snapshots(self):
        return {
            "depots.sql": "{% snapshot depots %}{{ config(unique_key='depot', strategy='check', check_cols=['kg'], grants={'select': []}) }}"
            "select depot, max(kg) as kg from {{ ref('scans') }} group by depot{% endsnapshot %}"
        }

    def test_two_nights(self, project):
        for rows, start in (FIRST, "2027-01-01"), (SECOND, "2027-01-02"):
            run_dbt(["build", "--vars", f'{{rows: "{rows}"}}', "--event-time-start", start, "--event-time-end", "2027-01-05"])
        for name, (_, want) in {**STRATEGIES, "depots": ("", "3 4 6 7")}.items():
            got = project.run_sql(f"select string_agg(kg, ' ' order by kg) from {project.test_schema}.{name}", fetch="one")
            assert (name, got[0]) == (name, want)
        for name in "merged", "depots":
            assert "public" not in str(project.run_sql(f"show grants on {project.test_schema}.{name}", fetch="all")).lower()
        assert "public" in str(project.run_sql(f"show grants on {project.test_schema}.appended", fetch="all")).lower()
