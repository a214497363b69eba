{# A table's columns are changed by writing it again. #}

{% macro braid__alter_relation_add_remove_columns(relation, add_columns, remove_columns) %}
  {% set query %}
    select * {% if remove_columns %}exclude ({{ remove_columns | map(attribute='quoted') | join(', ') }}){% endif %}
    {%- for column in add_columns or [] %}, cast(null as {{ column.dtype }}) as {{ column.quoted }}{% endfor %}
    from {{ relation }}
  {% endset %}
  {% if add_columns or remove_columns %}
    {% do run_query(braid_create('table', relation, query)) %}
  {% endif %}
{% endmacro %}

{% macro braid__alter_column_type(relation, column_name, new_column_type) %}
  {% set column = adapter.quote(column_name) %}
  {% set query %}select * replace (cast({{ column }} as {{ new_column_type }}) as {{ column }}) from {{ relation }}{% endset %}
  {% do run_query(braid_create('table', relation, query)) %}
{% endmacro %}

{# A snapshot calls this before each MERGE, even if it has no new columns. #}
{% macro braid__create_columns(relation, columns) %}
  {% if model.resource_type == 'snapshot' %}
    {% do braid_widen_snapshot(relation) %}
  {% endif %}
  {% do alter_relation_add_remove_columns(relation, columns, none) %}
{% endmacro %}

{# dbt's own two compare names exactly, so a column whose name changed its case would be dropped, and added again as NULL. #}

{% macro diff_columns(source_columns, target_columns) %}
  {{ return(adapter.columns_not_in(source_columns, target_columns)) }}
{% endmacro %}

{% macro braid__diff_column_data_types(source_columns, target_columns) %}
  {% set changes = [] %}
  {% for new in source_columns %}
    {% for old in target_columns if adapter.fold(old.name) == adapter.fold(new.name) and old.dtype != new.dtype %}
      {% do changes.append({'column_name': old.name, 'new_type': new.dtype}) %}
    {% endfor %}
  {% endfor %}
  {{ return(changes) }}
{% endmacro %}
