"""A source's types widen between two nights. A model that grows keeps every value, or fails and keeps its old rows."""

from typing import ClassVar

import pytest
from dbt.tests.util import run_dbt

NIGHTS = [
    "select 1 as id, 3 as kg, {'model': 'a'} as device, [{'n': 1}] as stops, date '2027-01-01' as seen",
    "select 2 as id, 0.4::double as kg, {'model': 'b', 'firmware': '2.1'} as device, [{'n': 1.5::double}] as stops, timestamp '2027-01-02 03:04:05' as seen",
]
SETTINGS = {
    "merged": "unique_key='id'",
    "appended": "incremental_strategy='append', on_schema_change='append_new_columns'",
    "reinserted": "incremental_strategy='delete+insert', unique_key='id', partition_by='id'",
}
SOURCE = "{{ config(materialized='table') }} {{ env_var('NIGHT') }}"
MODEL = "{{ config(materialized='incremental', SETTINGS) }} from {{ ref('scans') }} -- the end"
SNAPSHOT = "{% snapshot history %}{{ config(unique_key='id', strategy='check', check_cols='all') }} select * from {{ ref('scans') }}{% endsnapshot %}"


class TestWidening:
    @pytest.fixture(scope="class")
    def models(self):
        return {"scans.sql": SOURCE, **{f"{name}.sql": MODEL.replace("SETTINGS", settings) for name, settings in SETTINGS.items()}}

    @pytest.fixture(scope="class")
    def snapshots(self):
        return {"history.sql": SNAPSHOT}

    def build(self, monkeypatch, query, **options):
        monkeypatch.setenv("NIGHT", query)
        return run_dbt(["build"], **options)

    def values(self, project, columns):
        return {project.run_sql(f"select string_agg(concat_ws(' ', {columns}), ', ' order by id) from {project.test_schema}.{name}", fetch="one")[0] for name in [*SETTINGS, "history"]}

    def test_models_follow_their_source_or_fail(self, project, monkeypatch):
        for query in NIGHTS:
            self.build(monkeypatch, query)
        assert self.values(project, "kg, device.model, device.firmware, stops[1].n, seen") == {"3.0 a 1.0 2027-01-01 00:00:00, 0.4 b 2.1 1.5 2027-01-02 03:04:05"}

        self.build(monkeypatch, NIGHTS[0].replace("1 as id", "9007199254740993 as id"))
        results = self.build(monkeypatch, NIGHTS[0].replace("1 as id", "3.5::double as id"), expect_pass=False)
        assert sum("would change as DOUBLE" in str(result.message) for result in results) == 4
        assert self.values(project, "id") == {"1, 2, 9007199254740993"}

        results = self.build(monkeypatch, NIGHTS[0].replace("1 as id, 3 as kg", "4 as id, 9007199254740993 as kg"), expect_pass=False)
        assert sum("would change as DOUBLE" in str(result.message) for result in results) >= 3
        assert project.run_sql(f"select count(*) from {project.test_schema}.merged", fetch="one")[0] == 3


class TestTextForATypedColumn:
    # A column's type, a text that it holds, and one that it would change.
    CASES: ClassVar = [
        ("decimal(10, 2)", " 1.50", "1.005"), ("double", "1e3", "9007199254740993"), ("integer", "7", "007"),
        ("date", "2027-1-5 00:00:00", "2027-01-05 23:30:00"), ("timestamp", "2027-01-05T23:30:00Z", "2027-01-05 23:30:00+05"),
        ("timestamptz", "2027-01-05 23:30:00+05", "2027-01-05 23:30:00.0000001"), ("time", "10:30", "2027-01-05 10:30:00"),
        ("double[]", "[1,2.5]", "[9007199254740993]"),
    ]  # fmt: skip

    @pytest.fixture(scope="class")
    def models(self):
        model = "{{{{ config(materialized='incremental') }}}} select {{{{ {}[var('night')] }}}} as v"
        return {f"m{i}.sql": model.format([f"null::{type_}", f"'{kept}'", f"'{lost}'"]) for i, (type_, kept, lost) in enumerate(self.CASES)}

    def test_is_stored_only_if_its_value_stays(self, project):
        for night in 0, 1:
            run_dbt(["run", "--vars", f"night: {night}"])
        results = run_dbt(["run", "--vars", "night: 2"], expect_pass=False)
        assert [result.node.name for result in results if "would change" not in result.message] == []


class TestASourceThatWidensAtTheLastMoment:
    @pytest.fixture(scope="class")
    def models(self):
        return {"grown.sql": "{{ config(materialized='incremental') }} select kg from {{ this.schema }}.scans"}

    def test_widens_the_model(self, project, others):
        project.run_sql(f"create table {project.test_schema}.scans as select 3 as kg")
        run_dbt(["run"])
        others["insert into"] = f"create or replace table {project.test_schema}.scans as select 0.4::double as kg"
        run_dbt(["run"])
        assert project.run_sql(f"from {project.test_schema}.grown order by kg", fetch="all") == [(0.4,), (3,)]
