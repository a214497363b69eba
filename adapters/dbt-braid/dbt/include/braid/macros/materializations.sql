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
  {# No statement changes a table into a view, or back. So the new one is made first, and the old one is dropped only once the new has its name and the hooks have passed. #}
  {% set changes_kind = existing is not none and existing.type != kind %}
  {% set fresh = make_intermediate_relation(relation) %}
  {% set old = make_backup_relation(relation, existing.type if changes_kind else kind) %}
  {% do braid_drop_leftover(fresh) %}
  {% call statement('main') -%}
    {{ braid_create(kind, fresh if changes_kind else relation, query) }}
  {%- endcall %}
  {% if changes_kind %}
    {% do braid_drop_leftover(old) %}
    {% do adapter.rename_relation(existing, old) %}
    {% do adapter.rename_relation(fresh, relation) %}
  {% endif %}
  {{ run_hooks(post_hooks, inside_transaction=True) }}
  {{ run_hooks(post_hooks, inside_transaction=False) }}
  {% do adapter.drop_relation(old) if changes_kind else braid_drop_leftover(old) %}
  {{ return({'relations': [relation]}) }}
{% endmacro %}

{# What a run left that was stopped between two renamings, or whose hook failed. #}
{% macro braid_drop_leftover(relation) %}
  {% do drop_relation_if_exists(load_cached_relation(relation)) %}
{% endmacro %}

{% macro braid__rename_relation(from_relation, to_relation) %}
  {% call statement('rename_relation') -%}
    alter {{ from_relation.type }} {{ from_relation }} rename to {{ adapter.quote_as_configured(to_relation.identifier, 'identifier') }}
  {%- endcall %}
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
