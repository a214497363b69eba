{# A model is replaced by one statement, so its readers see the old rows or the new, and a failure leaves the old. #}

{% macro braid_replace(kind, query) %}
  {% for unsupported in ['grants', 'indexes', 'persist_docs'] if config.get(unsupported) %}
    {{ exceptions.raise_compiler_error('braid has no ' ~ unsupported ~ '; remove that setting') }}
  {% endfor %}
  {% if config.get('contract') and config.get('contract').enforced %}
    {{ exceptions.raise_compiler_error('braid does not enforce contracts; use tests') }}
  {% endif %}
  {% set existing = load_cached_relation(this) %}
  {% set relation = this.incorporate(type=kind) %}

  {{ run_hooks(pre_hooks, inside_transaction=False) }}
  {{ run_hooks(pre_hooks, inside_transaction=True) }}
  {# Only a model that changes between table and view is missing for a while. #}
  {% if existing is not none and existing.type != kind %}
    {{ adapter.drop_relation(existing) }}
  {% endif %}
  {% call statement('main') -%}
    {{ braid_create(kind, relation, query) }}
  {%- endcall %}
  {{ run_hooks(post_hooks, inside_transaction=True) }}
  {{ run_hooks(post_hooks, inside_transaction=False) }}
  {{ return({'relations': [relation]}) }}
{% endmacro %}

{% macro braid_create(kind, relation, query) -%}
  {{ config.get('sql_header') or '' }}
  create or replace {{ kind }} {{ relation }} as
{{ query }}
{%- endmacro %}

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

{# These need INSERT, UPDATE or MERGE. #}

{% materialization incremental, adapter='braid' %}
  {{ exceptions.raise_compiler_error("braid cannot add rows to a model; use materialized='table'") }}
{% endmaterialization %}

{% materialization snapshot, adapter='braid' %}
  {{ exceptions.raise_compiler_error("braid cannot update rows, and so has no snapshots; load each day as a partition with `braid load`") }}
{% endmaterialization %}

{% materialization materialized_view, adapter='braid' %}
  {{ exceptions.raise_compiler_error("braid has no materialized views; use materialized='table'") }}
{% endmaterialization %}
