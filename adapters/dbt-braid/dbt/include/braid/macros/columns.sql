{# A table's columns are changed by writing it again. #}

{% macro braid__alter_relation_add_remove_columns(relation, add_columns, remove_columns) %}
  {% set columns %}
    * {% if remove_columns %}exclude ({{ remove_columns | map(attribute='quoted') | join(', ') }}){% endif %}
    {%- for column in add_columns or [] %}, cast(null as {{ column.dtype }}) as {{ column.quoted }}{% endfor %}
  {% endset %}
  {% if add_columns or remove_columns %}
    {% do run_query(braid_copy(relation, relation, columns)) %}
  {% endif %}
{% endmacro %}

{% macro braid__alter_column_type(relation, column_name, new_column_type) %}
  {% for old in adapter.get_columns_in_relation(relation) if adapter.fold(old.name) == adapter.fold(column_name) %}
    {% do braid_rewrite(relation, [braid_cast_stored(old, new_column_type)]) %}
  {% else %}
    {{ exceptions.raise_compiler_error(relation ~ ' has no column ' ~ column_name) }}
  {% endfor %}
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
