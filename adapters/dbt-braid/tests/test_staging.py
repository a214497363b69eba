"""Post-hooks run on a staged table, while everyone else has the model's old rows."""

import pytest
from dbt.adapters.base import BaseRelation
from dbt.adapters.braid.redirect import Redirect
from dbt.tests.util import run_dbt

# The first hook mends what the last would reject, if k is positive. The view stands for another reader, whom nothing redirects.
HOOKS = """post_hook=[
  "{% if this.name != 'shown' %} update {{ this }} set n = {{ this.name }}.k * 10 {% endif %}",
  "create or replace view {{ this.schema }}.{{ this.name }}_read as select k from {{ this }}; grant select on {{ this }} to public",
  "{% if var('k') != 1 %} create or replace table {{ this.schema }}.{{ this.name }}_seen as from {{ this.schema }}.{{ this.name }}_read {% endif %}",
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

    def test_rejected_rows_never_have_the_models_name(self, project):
        def rows(column, suffix=""):
            names = ("whole", "shown", "growing", "history")
            return [[k for (k,) in project.run_sql(f"select {column} from {project.test_schema}.{name}{suffix} order by 1", fetch="all")] for name in names]

        run_dbt(["build", "--vars", "k: 1"])
        failures = run_dbt(["build", "--vars", "k: -1"], expect_pass=False)
        assert ["rejected" in failure.message for failure in failures] == [True] * 4
        assert rows("k", "_seen") == rows("k") == [[1]] * 4
        # This is what a run leaves if it is killed during its hooks.
        project.run_sql(f"create view {project.test_schema}.whole__dbt_staged as select -5 as k")
        run_dbt(["build", "--vars", "k: 2"])
        assert rows("n") == [[20], [20], [10, 20], [10, 20]]
        assert project.run_sql("select table_name from information_schema.tables where contains(table_name, '__dbt_staged')", fetch="all") == []


class TestAWriteByOthers:
    @pytest.fixture(scope="class")
    def models(self):
        return {"growing.sql": "{{ config(materialized='incremental', post_hook='{{ meanwhile() }}') }} select 1 as k"}

    @pytest.fixture(scope="class")
    def macros(self):
        """A name without its schema is not redirected."""
        return {"meanwhile.sql": """{% macro meanwhile() %}
            {% if is_incremental() %} set search_path = {{ this.schema }}; insert into growing values (7) {% endif %}
        {% endmacro %}"""}

    def test_is_not_lost_to_the_staged_copy(self, project):
        run_dbt(["run"])
        assert "others have written" in run_dbt(["run"], expect_pass=False)[0].message
        assert project.run_sql(f"select k from {project.test_schema}.growing order by k", fetch="all") == [(1,), (7,)]


@pytest.mark.parametrize("written, sent", [
    ('delete from "braid"."public"."T" where t.k < 0', 'delete from S where "s".k < 0'),
    ("select t.*, 'public.t' from t -- from t", """select "s".*, 'public.t' from S -- from t"""),
    ("select t.k from public.t as t, other.t", "select t.k from S as t, other.t"),
    ("with t as (from public.t) select t.k from t", "with t as (from S) select t.k from t"),
    ("select t.k from u t join public.t2 on true", "select t.k from u t join public.t2 on true"),
    ("grant select on public.t to ada; show grants on public.t;", " show grants on public.t"),
])  # fmt: skip
def test_only_the_models_own_name_is_redirected(written, sent):
    model, staged = (BaseRelation.create("braid", "public", name) for name in ("t", "s"))
    assert Redirect(model, staged).apply(written) == sent.replace("S", str(staged))
