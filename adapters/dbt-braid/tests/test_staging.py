"""Post-hooks run on a staged table, while everyone else has the model's old rows."""

import json
import os
import subprocess
from typing import ClassVar

import pytest
from dbt.adapters.braid.hooks import statements, targets
from dbt.tests.util import run_dbt

# The first hook mends what the last would reject, if k is positive.
HOOKS = """post_hook=[
  "{% if this.name != 'shown' %} update {{ this }} set n = {{ this.name }}.k * 10 {% endif %}",
  "create or replace view {{ this.schema }}.{{ this.name }}_read as select k from {{ this }}; grant select on {{ this }} to public",
  "{% if execute %}{{ 'select 1 / typo' if adapter.get_columns_in_relation(this) | length < 2 }}{% endif %} select error('rejected') from {{ this }} where n < 0",
]"""
ROW = "select {{ var('k') }} as k, -1 as n"
CONFIG = "{{ config(" + HOOKS + ", "
MODELS = {
    "whole.sql": CONFIG + "materialized='table') }} " + ROW,
    "growing.sql": CONFIG + "materialized='incremental', partition_by='k') }} " + ROW,
    "shown.sql": CONFIG + "materialized='view') }} select {{ var('k') }} as k, k * 10 as n",
}
SNAPSHOT = "{% snapshot history %} " + CONFIG + "unique_key='k', strategy='check', check_cols=['k']) }} " + ROW + " {% endsnapshot %}"


class TestHooksThatCheck:
    @pytest.fixture(scope="class")
    def models(self):
        return MODELS

    @pytest.fixture(scope="class")
    def snapshots(self):
        return {"history.sql": SNAPSHOT}

    def test_rejected_rows_never_have_the_models_name(self, project, others):
        names = ("whole", "shown", "growing", "history")

        def rows(column, suffix=""):
            return [[k for (k,) in project.run_sql(f"select {column} from {project.test_schema}.{name}{suffix} order by 1", fetch="all")] for name in names]

        run_dbt(["build", "--vars", "k: 1"])
        for name in names:  # it looks while the hooks run
            table = f"{project.test_schema}.{name}"
            others[f'''select error('rejected') from "braid"."{project.test_schema}"."{name}"'''] = f"create or replace table {table}_seen as from {table}_read"
        failures = run_dbt(["build", "--vars", "k: -1"], expect_pass=False)
        assert ["rejected" in failure.message for failure in failures] == [True] * 4
        assert rows("k", "_seen") == rows("k") == [[1]] * 4
        others.clear()
        # This is what a run leaves if it is killed during its hooks.
        project.run_sql(f"create view {project.test_schema}.whole__dbt_staged as select -5 as k")
        run_dbt(["build", "--vars", "k: 2"])
        assert rows("n") == [[20], [20], [10, 20], [10, 20]]
        assert project.run_sql("select table_name from information_schema.tables where contains(table_name, '__dbt_staged')", fetch="all") == []


class TestAWriteByOthers:
    @pytest.fixture(scope="class")
    def models(self):
        return {"growing.sql": "{{ config(materialized='incremental', post_hook=['from {{ this }}', 'select 42']) }} select 1 as k"}

    def test_is_not_lost_to_the_staged_copy(self, project, others):
        run_dbt(["run"])
        for k, moment in (7, "select 42"), (8, "rename to"):
            others.clear()
            others[moment] = f"insert into {project.test_schema}.growing values ({k})"
            assert "others have written" in run_dbt(["run"], expect_pass=False)[0].message
        assert keys(project, "growing") == [1, 7, 8]


def incremental(settings, query="select {{ var('k') }} as k"):
    return "{{ config(materialized='incremental', " + settings + ") }} " + query


def keys(project, table):
    return [k for (k,) in project.run_sql(f"select k from {project.test_schema}.{table} order by k", fetch="all")]


def statements_on(table):
    listed = subprocess.check_output([os.environ["BRAID"], "jobs", "--json", "--limit", "0"], text=True)
    return [job for job in map(json.loads, listed.splitlines()) if job.get("table") == table]


class TestEveryWayToNameTheModel:
    """Each hook deletes the new row, which it can find only in the staged table."""

    WAYS: ClassVar = {
        "qualified": "delete from {{ this }} where {{ this }}.k = 2",
        "on_the_path": "set search_path = {{ this.schema }}; delete from on_the_path where on_the_path.k = 2",
        "after_a_comma": "set search_path = {{ this.schema }}; delete from {{ this }} t using range(1), after_a_comma u where t.k = u.k and u.k = 2",
        "by_a_view": "create or replace view {{ this.schema }}.v as from {{ this }}; delete from {{ this }} where k = (select max(k) from {{ this.schema }}.v where k > 1)",
        "by_a_macro": "create or replace macro {{ this.schema }}.m() as (select max(k) from {{ this }} where k > 1); delete from {{ this }} where k = {{ this.schema }}.m()",
        "shadowed": "delete from {{ this }} where k in (select shadowed.k from (select 2 as k) shadowed)",
        "in_a_transaction": "begin; select error('unseen') from {{ this }} having max(k) != {{ var('k') }}; "
        "delete from {{ this }}; insert into {{ this }} values (1)",
        "by_a_local_path": "set local search_path = {{ this.schema }}; select 1; delete from by_a_local_path where k = 2",
        "in_a_with": "delete from {{ this }} where k in (with in_a_with as (select k + 10 as j from {{ this }}) "
        "select in_a_with.j - 10 from in_a_with where j = 12)",
        # In these the name also stands for something else, which has the 2 in a column that the model lacks.
        "in_another_schema": "delete from {{ this }} where k in (select j from {{ this.schema }}_other.in_another_schema)",
        "on_another_path": "set search_path = {{ this.schema }}_other; delete from {{ this }} where k in (select j from on_another_path)",
        "as_an_alias": "delete from {{ this }} where k in (select as_an_alias.j from {{ this.schema }}_other.in_another_schema as_an_alias)",
        "as_a_prefix": "delete from {{ this }} where k in (select j from {{ this.schema }}.as_a_prefix2)",
        "in_a_string": "delete from {{ this }} where k = length('{{ this.schema }}.in_a_string') - {{ this.schema | length }} - 10 -- from in_a_string",
    }

    @pytest.fixture(scope="class")
    def models(self):
        return {f"{name}.sql": incremental(f'post_hook="{hook}"') for name, hook in self.WAYS.items()}

    def test_finds_the_new_rows(self, project):
        project.run_sql(f"create schema {project.test_schema}_other")
        for table in "_other.in_another_schema", "_other.on_another_path", ".as_a_prefix2":
            project.run_sql(f"create table {project.test_schema}{table} as select 2 as j")
        for k in 1, 2:
            run_dbt(["run", "--vars", f"k: {k}"])
        assert {name: keys(project, name) for name in self.WAYS} == {name: [1] for name in self.WAYS}


class TestHooksThatLeaveTheModelAlone:
    @pytest.fixture(scope="class")
    def models(self):
        hooks = """post_hook=["insert into {{ this.schema }}.log values (1)", "grant select on {{ this }} to {{ var('reader', 'public') }}", "delete from {{ this.schema }}.inbox"]"""
        return {"taken.sql": incremental("unique_key='k', " + hooks, "select k from {{ this.schema }}.inbox")}

    def test_run_after_its_query_and_before_it_changes(self, project):
        def night(rows, *more, **options):
            project.run_sql(f"create or replace table {project.test_schema}.inbox as select unnest({rows}) as k")
            return run_dbt(["run", *more], **options)

        project.run_sql(f"create table {project.test_schema}.log (k integer)")
        night([1])
        staged = statements_on(f"{project.test_schema}.taken__dbt_staged")
        night([2])
        assert keys(project, "taken") == [1, 2] and keys(project, "inbox") == []
        assert staged and statements_on(f"{project.test_schema}.taken__dbt_staged") == staged, "the model has been copied"

        assert "nobody" in night([3], "--vars", "reader: nobody", expect_pass=False)[0].message
        assert keys(project, "taken") == [1, 2] and keys(project, "inbox") == [3]
        night("['3', '3.5']", expect_pass=False)
        assert keys(project, "taken") == [1, 2] and keys(project, "inbox") == ["3", "3.5"]
        project.run_sql(f"drop table {project.test_schema}.log")
        night([3], expect_pass=False)
        assert keys(project, "taken") == [1, 2]
        assert project.run_sql("select table_name from information_schema.tables where starts_with(table_name, 'taken__')", fetch="all") == []


class TestGrantsThatAHookShows:
    @pytest.fixture(scope="class")
    def models(self):
        hook = "{% if execute and is_incremental() %}{{ 'select typo' if run_query('show grants on ' ~ this) | length != 1 }}{% endif %}"
        return {"shown.sql": incremental(f'post_hook=["from {{{{ this }}}}", "{hook}"]')}

    def test_are_those_of_the_models_own_name(self, project):
        run_dbt(["run", "--vars", "k: 1"])
        project.run_sql(f"grant select on {project.test_schema}.shown to public")
        run_dbt(["run", "--vars", "k: 2"])


class TestHooksThatTakeFromASource:
    """Each model reads its inbox through a view, and its last hook fails on night 2."""

    WAYS: ClassVar = {
        "plainly": ["delete from INBOX"],
        "once_staged": ["from {{ this }}", "truncate INBOX"],
        "in_a_transaction": ["begin; delete from INBOX; commit"],
        "across_hooks": ["begin", "delete from INBOX", "commit"],
        "at_its_first_build": ["delete from INBOX"],
    }

    @pytest.fixture(scope="class")
    def models(self):
        def model(name, hooks):
            hooks = [hook.replace("INBOX", "{{ this.schema }}." + name + "_inbox") for hook in hooks]
            hooks.append("select {{ var('last') }}")
            return incremental(f"post_hook={hooks}", "select k from {{ this.schema }}." + name + "_view")

        return {f"{name}.sql": model(name, hooks) for name, hooks in self.WAYS.items()}

    def test_lose_no_row_and_repeat_none(self, project):
        tables = [f"{project.test_schema}.{name}" for name in self.WAYS]
        for table in tables:
            project.run_sql(f"create table {table}_inbox as select 1 as k")
            project.run_sql(f"create view {table}_view as from {table}_inbox")
        run_dbt(["run", "--vars", "last: 1", "--exclude", "at_its_first_build"])
        for table in tables:
            project.run_sql(f"insert into {table}_inbox values (2)")
        failures = run_dbt(["run", "--vars", "last: typo"], expect_pass=False)
        assert ["typo" in failure.message for failure in failures] == [True] * len(tables)
        run_dbt(["run", "--vars", "last: 1"])
        assert {name: keys(project, name) for name in self.WAYS} == {name: [1, 2] for name in self.WAYS}


@pytest.mark.parametrize("statement, changed", [
    ('/* update u */ DELETE\nFROM "braid"."Raw"."t" where v = \'into w\'', ['"braid"."raw"."t"']),
    ("with old as (from u) update only raw.t set k = 1", ["raw.t"]),
    ("drop table if exists t, raw.u", ["t", "raw.u"]),
    ("insert overwrite t from u", ["t"]),
    ("create or replace table t as from u", ["t"]),
    ("select updated from t", []),
])  # fmt: skip
def test_what_a_statement_changes(statement, changed):
    assert targets(statement) == changed


class TestPreHooks:
    CHANGES: ClassVar = {
        "inserts": "insert into {{ this }} values (7)",
        "renames": "alter table {{ this }} rename to renamed",
        "by_a_query": "{% do run_query('truncate ' ~ this) %}",
        "on_the_path": "set search_path = {{ this.schema }}; delete from on_the_path",
    }

    @pytest.fixture(scope="class")
    def models(self):
        hooks = self.CHANGES | {"reads": "select count(*) from {{ this }}"}
        return {f"{name}.sql": incremental('pre_hook="{% if is_incremental() %}' + hook + '{% endif %}"') for name, hook in hooks.items()}

    def test_may_only_read_the_model(self, project):
        run_dbt(["run", "--vars", "k: 1"])
        results = run_dbt(["run", "--vars", "k: 2"], expect_pass=False)
        assert {result.node.name for result in results if "a pre-hook may not change" in str(result.message)} == set(self.CHANGES)
        assert [keys(project, name) for name in self.CHANGES] == [[1]] * len(self.CHANGES) and keys(project, "reads") == [1, 2]


def test_a_hook_is_split_only_between_statements():
    assert statements("""a ';' "b;" $x$;$x$ -- ;\n; /* ; */ ; c;""") == ["""a ';' "b;" $x$;$x$ -- ;\n""", " c"]
