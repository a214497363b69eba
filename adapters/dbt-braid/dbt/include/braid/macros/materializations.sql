{# A model is replaced by one statement, so its readers see the old rows or the new, and a failure leaves the old. #}

{% macro braid_check_config() %}
  {% for unsupported in ['indexes', 'persist_docs'] if config.get(unsupported) %}
    {{ exceptions.raise_compiler_error('braid has no ' ~ unsupported ~ '; remove that setting') }}
  {% endfor %}
  {% if braid_has_contract() and model.resource_type != 'model' %}
    {{ exceptions.raise_compiler_error('braid enforces the contracts only of models; use tests') }}
  {% endif %}
{% endmacro %}

{# Nothing would undo a pre-hook's change to the model if that then failed, so the node refuses one. #}
{% macro braid_run_pre_hooks() %}
  {% do braid_run_hooks(pre_hooks, false) %}
  {% call adapter.with_model(this, 'frozen', []) %}
    {% do braid_run_hooks(pre_hooks, true) %}
  {% endcall %}
{% endmacro %}

{% macro braid_replace(kind, query) %}
  {% do braid_check_config() %}
  {% set relation = this.incorporate(type=kind) %}
  {% set existing = load_cached_relation(this) %}

  {% do braid_run_pre_hooks() %}
  {% set query = braid_under_contract(kind, relation, query) %}
  {% do braid_revoke_others(relation) %}
  {% set put_off = braid_put_off_grants() %}
  {% if braid_has_post_hooks() or existing is not none and existing.type != kind %}
    {% call(staged) braid_stage(relation, put_off) %}
      {% do braid_run_main(braid_create(kind, staged, query)) %}
    {% endcall %}
  {% else %}
    {% do braid_run_main(braid_create(kind, relation, query)) %}
  {% endif %}
  {% do braid_after_publishing(put_off) %}
  {{ return({'relations': [relation]}) }}
{% endmacro %}

{# The statement's sql_header may begin a transaction. #}
{% macro braid_run_main(sql) %}
  {% call statement('main') %}{{ sql }}{% endcall %}
  {% do adapter.commit() %}
{% endmacro %}

{% macro braid_drop_leftover(relation) %}
  {% do drop_relation_if_exists(load_cached_relation(relation)) %}
{% endmacro %}

{% macro braid_rename(from_relation, to_relation) -%}
  alter {{ from_relation.type }} {{ from_relation }} rename to {{ adapter.quote_as_configured(to_relation.identifier, 'identifier') }}
{%- endmacro %}

{% macro braid__rename_relation(from_relation, to_relation) %}
  {% call statement('rename_relation') -%}
    {{ braid_rename(from_relation, to_relation) }}
  {%- endcall %}
{% endmacro %}

{% macro braid_create(kind, relation, query) -%}
  {{ config.get('sql_header') or '' }}
  create or replace {{ kind }} {{ relation }} {{ braid_partitioned_by() if kind == 'table' }} as
{{ query }}
{%- endmacro %}

{% macro braid_partitioned_by() -%}
  {% if braid_partition_columns() %}partitioned by ({{ braid_partition_columns() }}){% endif %}
{%- endmacro %}

{% macro braid_partition_columns() %}
  {% set columns = config.get('partition_by') or [] %}
  {% if columns is mapping %}
    {{ exceptions.raise_compiler_error("partition_by takes a column or a list of columns, such as ['day']") }}
  {% endif %}
  {{ return(columns if columns is string else columns | join(', ')) }}
{% endmacro %}

{% materialization table, adapter='braid' %}
  {{ return(braid_replace('table', sql)) }}
{% endmaterialization %}

{% materialization view, adapter='braid' %}
  {{ return(braid_replace('view', sql)) }}
{% endmaterialization %}

{% materialization seed, adapter='braid' %}
  {% set rows = load_agate_table() %}
  {% do store_result('agate_table', response='OK', agate_table=rows) %}
  {{ return(braid_replace('table', adapter.seed_query(rows, config.get('column_types') or {}))) }}
{% endmaterialization %}

{# dbt's tests use these to store failures. A temporary table is an ordinary one, which dbt drops. #}

{% macro braid__create_table_as(temporary, relation, sql) -%}
  {{ braid_create('table', relation, sql) }}
{%- endmacro %}

{% macro braid__create_view_as(relation, sql) -%}
  {{ braid_create('view', relation, sql) }}
{%- endmacro %}

{% materialization materialized_view, adapter='braid' %}
  {{ exceptions.raise_compiler_error("braid has no materialized views; use materialized='table'") }}
{% endmaterialization %}
