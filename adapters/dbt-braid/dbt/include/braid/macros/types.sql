{# A source's types widen as its logs change. A model that grows must follow, since INSERT and MERGE would round or cut values to fit it. #}

{# Widens a table to hold some columns, unless that would change a stored value. Gives a cast for each column whose type still differs, which fails on such a change.
   Without it, a comparison with a stored column might cast that instead. #}
{% macro braid_widen(relation, columns) %}
  {% set stored, widened, checks = adapter.get_columns_in_relation(relation), [], [] %}
  {% for new in columns %}
    {% for old in stored if adapter.fold(old.name) == adapter.fold(new.name) and old.dtype != new.dtype %}
      {% set had, comes, holds = adapter.types_to_hold(old.dtype, new.dtype) %}
      {% if holds != had %}
        {% do widened.append(braid_cast_stored(old, holds)) %}
      {% endif %}
      {% if holds != comes %}
        {% set kept = adapter.text_keeps_its_value(new.quoted, holds) if comes == 'VARCHAR' else braid_casts_back(new, holds) %}
        {% do checks.append('cast(' ~ braid_unchanged(new, holds, kept) ~ ' as ' ~ holds ~ ') as ' ~ new.quoted) %}
      {% endif %}
    {% endfor %}
  {% endfor %}
  {% do braid_rewrite(relation, widened) %}
  {{ return(checks) }}
{% endmacro %}

{% macro braid_rewrite(relation, replaced) %}
  {% if replaced %}
    {% do run_query(braid_copy(relation, relation, '* replace (' ~ replaced | join(', ') ~ ')')) %}
  {% endif %}
{% endmacro %}

{# Every cast of a model's stored rows is this one. #}
{% macro braid_cast_stored(column, type) -%}
  cast({{ braid_unchanged(column, type, braid_casts_back(column, type)) }} as {{ type }}) as {{ column.quoted }}
{%- endmacro %}

{% macro braid_casts_back(column, type) -%}
  cast(cast({{ column.quoted }} as {{ type }}) as {{ column.dtype }}) is not distinct from {{ column.quoted }}
{%- endmacro %}

{% macro braid_unchanged(column, type, kept) -%}
  {%- set why = 'a value in the column ' ~ column.name ~ ' would change as ' ~ type ~ '; cast it in the model, or run with --full-refresh' -%}
  case when {{ column.quoted }} is null or {{ kept }} then {{ column.quoted }} else error('{{ why | replace("'", "''") }}') end
{%- endmacro %}

{# The snapshot's own times follow its updated_at, since dbt compares them with that. Its changes are in a table already, so they can be checked before the MERGE. #}
{% macro braid_widen_snapshot(relation) %}
  {% set staging = make_temp_relation(relation) %}
  {% set names = config.get('snapshot_table_column_names') or get_snapshot_table_column_names() %}
  {% set own = [names.dbt_valid_from, names.dbt_valid_to, names.dbt_updated_at, names.dbt_scd_id, names.dbt_is_deleted] | map('lower') | list %}
  {% set columns = [] %}
  {% for column in adapter.get_columns_in_relation(staging) if column.name | lower not in own %}
    {% do columns.append(column) %}
  {% endfor %}
  {% for column in columns if adapter.fold(column.name) == adapter.fold(config.get('updated_at') or '') | replace('"', '') %}
    {% set times = [] %}
    {% for name in [names.dbt_valid_from, names.dbt_valid_to, names.dbt_updated_at] %}
      {% do times.append(api.Column.create(name, column.dtype)) %}
    {% endfor %}
    {% do braid_widen(relation, times) %}
  {% endfor %}
  {% set checks = braid_widen(relation, columns) %}
  {% if checks %}
    {% do run_query('select count(columns(*)) from (select ' ~ checks | join(', ') ~ ' from ' ~ staging ~ ')') %}
  {% endif %}
{% endmacro %}
