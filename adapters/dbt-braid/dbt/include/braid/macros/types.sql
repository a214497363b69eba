{# A source's types widen as its logs change. A model that grows must follow, since INSERT and MERGE would round or cut values to fit it. #}

{# Widens a table to hold some columns, unless that would change a stored value. Gives SQL for each column whose type still differs, which fails on such a change. #}
{% macro braid_widen(relation, columns) %}
  {% set stored, widened, checks = adapter.get_columns_in_relation(relation), [], [] %}
  {% for new in columns %}
    {% for old in stored if adapter.fold(old.name) == adapter.fold(new.name) and old.dtype != new.dtype %}
      {% set had, comes, holds = adapter.types_to_hold(old.dtype, new.dtype) %}
      {% if holds != had %}
        {% do widened.append('cast(' ~ braid_unchanged(relation, old, had, holds) ~ ' as ' ~ holds ~ ') as ' ~ old.quoted) %}
      {% endif %}
      {# Text is a way to write a date or a list, and is spelled otherwise afterwards. But a column that began with only NULLs is an integer. #}
      {% if holds != comes and (comes != 'VARCHAR' or old.is_integer()) %}
        {% do checks.append(braid_unchanged(relation, new, comes, holds) ~ ' as ' ~ new.quoted) %}
      {% endif %}
    {% endfor %}
  {% endfor %}
  {% if widened %}
    {% do run_query(braid_create('table', relation, 'select * replace (' ~ widened | join(', ') ~ ') from ' ~ relation)) %}
  {% endif %}
  {{ return(checks) }}
{% endmacro %}

{% macro braid_unchanged(relation, column, own, other) -%}
  {%- set why = 'a value in the column ' ~ column.name ~ ' of ' ~ relation.identifier ~ ' would change as ' ~ other ~ '; cast it in the model, or run with --full-refresh' -%}
  case when cast(cast({{ column.quoted }} as {{ other }}) as {{ own }}) is not distinct from {{ column.quoted }} then {{ column.quoted }} else error('{{ why | replace("'", "''") }}') end
{%- endmacro %}

{# The snapshot's own columns keep their types. Its changes are in a table already, so they can be checked before the MERGE. #}
{% macro braid_widen_snapshot(relation) %}
  {% set staging = make_temp_relation(relation) %}
  {% set names = config.get('snapshot_table_column_names') or get_snapshot_table_column_names() %}
  {% set own = [names.dbt_valid_from, names.dbt_valid_to, names.dbt_updated_at, names.dbt_scd_id, names.dbt_is_deleted] | map('lower') | list %}
  {% set columns = [] %}
  {% for column in adapter.get_columns_in_relation(staging) if column.name | lower not in own %}
    {% do columns.append(column) %}
  {% endfor %}
  {% set checks = braid_widen(relation, columns) %}
  {% if checks %}
    {% do run_query('select count(columns(*)) from (select ' ~ checks | join(', ') ~ ' from ' ~ staging ~ ')') %}
  {% endif %}
{% endmacro %}
