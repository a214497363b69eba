{# A model is replaced by one statement, so its readers see the old rows or the new, and a failure leaves the old. #}

{% macro braid_check_config() %}
  {% for unsupported in ['indexes', 'persist_docs'] if config.get(unsupported) %}
    {{ exceptions.raise_compiler_error('braid has no ' ~ unsupported ~ '; remove that setting') }}
  {% endfor %}
  {% if config.get('contract') and config.get('contract').enforced %}
    {{ exceptions.raise_compiler_error('braid does not enforce contracts; use tests') }}
  {% endif %}
{% endmacro %}

{% macro braid_replace(kind, query) %}
  {% do braid_check_config() %}
  {% set relation = this.incorporate(type=kind) %}
  {% do braid_recover(relation) %}
  {% set existing = load_cached_relation(this) %}

  {{ run_hooks(pre_hooks, inside_transaction=False) }}
  {{ run_hooks(pre_hooks, inside_transaction=True) }}
  {% do braid_drop_leftover(make_intermediate_relation(relation)) %}
  {% do braid_revoke_others(relation) %}
  {% if existing is not none and existing.type != kind %}
    {% set undo = braid_change_kind(existing, relation, query) %}
  {% else %}
    {% set undo = braid_way_back(existing, relation) if post_hooks else [] %}
    {% call statement('main') -%}
      {{ braid_create(kind, relation, query) }}
    {%- endcall %}
  {% endif %}
  {# A post-hook must see the new rows under the model's name, and there is no transaction to roll back. #}
  {% call adapter.undo_on_failure(undo) %}
    {{ run_hooks(post_hooks, inside_transaction=True) }}
    {{ run_hooks(post_hooks, inside_transaction=False) }}
  {% endcall %}
  {% do braid_drop_leftover(make_backup_relation(relation, kind)) %}
  {% do braid_grant(relation) %}
  {{ return({'relations': [relation]}) }}
{% endmacro %}

{# No statement changes a table into a view, or back. So the new one is made first, and the old one is set aside. Gives the statements that undo this. #}
{% macro braid_change_kind(existing, relation, query) %}
  {% set fresh = make_intermediate_relation(relation) %}
  {% set old = make_backup_relation(relation, existing.type) %}
  {% do braid_revoke_others(fresh) %}
  {% call statement('main') -%}
    {{ braid_create(relation.type, fresh, query) }}
  {%- endcall %}
  {% do braid_drop_leftover(old) %}
  {% do adapter.rename_relation(existing, old) %}
  {% call adapter.undo_on_failure([braid_rename(old, relation)]) %}
    {% do adapter.rename_relation(fresh, relation) %}
  {% endcall %}
  {{ return(braid_put_back(old, relation)) }}
{% endmacro %}

{# Gives the statements that undo a model's replacement. A table is copied and not renamed, so that its readers never miss it. #}
{% macro braid_way_back(existing, relation) %}
  {% if existing is none %}
    {{ return([get_drop_sql(relation)]) }}
  {% elif existing.is_view %}
    {% set query = run_query("select pg_get_viewdef('" ~ existing ~ "')")[0][0] %}
    {% if not query %}
      {{ exceptions.raise_compiler_error('the catalog is too large to show ' ~ existing ~ ', so a failed post-hook could not be undone; drop that view first') }}
    {% endif %}
    {{ return(['create or replace view ' ~ relation ~ ' as ' ~ query]) }}
  {% endif %}
  {% set old = make_backup_relation(relation, 'table') %}
  {% do braid_drop_leftover(old) %}
  {% do run_query('create or replace table ' ~ old ~ ' as from ' ~ existing) %}
  {% do adapter.cache_added(old) %}
  {{ return(braid_put_back(old, relation)) }}
{% endmacro %}

{# Gives the statements that put a backup in its model's place. The first fails if another run has dropped the backup, so that the model stays. #}
{% macro braid_put_back(old, relation) %}
  {% if old.is_table and relation.is_table %}
    {% set layout = braid_partitioned_by() if config.get('materialized') == 'incremental' and braid_has_partition_columns(old) else '' %}
    {{ return(['create or replace table ' ~ relation ~ ' ' ~ layout ~ ' as from ' ~ old, get_drop_sql(old)]) }}
  {% endif %}
  {{ return(["select error('its backup is gone') where to_regclass('" ~ old ~ "') is null", get_drop_sql(relation), braid_rename(old, relation)]) }}
{% endmacro %}

{# A backup is left by a run that did not succeed. Its model is then missing, or may have rows that no hook has passed.
   But whatever someone else has written since is newer than the backup, and stays. #}
{% macro braid_recover(relation) %}
  {% set old = load_cached_relation(make_backup_relation(relation, relation.type)) %}
  {% set unchecked = load_cached_relation(relation) %}
  {% if old is not none and unchecked is not none and unchecked.is_table and not braid_is_models_own(unchecked) %}
    {% do braid_drop_leftover(old) %}
  {% elif old is not none %}
    {% for step in ([braid_rename(old, relation)] if unchecked is none else braid_put_back(old, unchecked)) %}
      {% do run_query(step) %}
    {% endfor %}
    {% do adapter.cache_dropped(old) %}
    {% do adapter.cache_dropped(relation) %}
    {% do adapter.cache_added(relation.incorporate(type=old.type)) %}
  {% endif %}
{% endmacro %}

{# Says whether this model's runs have sent the statement that made a table, and every one that has written to it since. #}
{% macro braid_is_models_own(relation) %}
  {% set query %}
    with made as (
      select job_id, ended from information_schema.jobs where contains(obj_description(to_regclass('{{ relation }}')), job_id)
    )
    select bool_and(coalesce(contains(query, {{ dbt.string_literal(adapter.signature()) }}), false))
    from information_schema.jobs, made
    where jobs.job_id = made.job_id
      or state = 'finished' and jobs.ended >= made.ended and coalesce(query, '') not like 'COMPACT %'
        and lower('{{ relation.schema }}.{{ relation.identifier }}') in (lower(table_name), 'public.' || lower(table_name))
  {% endset %}
  {{ return(run_query(query)[0][0]) }}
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
  create or replace {{ kind }} {{ relation }} {{ adapter.signature() }} {{ braid_partitioned_by() if kind == 'table' }} as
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

{# A backup lacks a partition column that the failed run has added. #}
{% macro braid_has_partition_columns(relation) %}
  {% set named = [] %}
  {% for name in braid_partition_columns().split(',') %}
    {% do named.append(api.Column(name.strip(' "'), '')) %}
  {% endfor %}
  {{ return(not adapter.columns_not_in(named, adapter.get_columns_in_relation(relation))) }}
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
