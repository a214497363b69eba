{# A contract is checked before its model is built, and its constraints inside the statement that builds it. So no row that breaks them is ever published. #}

{# Gives the model's query with the contract's columns in order. It fails on a row that breaks a constraint. #}
{% macro braid_under_contract(kind, relation, query) %}
  {% if not (config.get('contract') and config.get('contract').enforced) %}
    {{ return(query) }}
  {% endif %}
  {% set view = make_temp_relation(relation).incorporate(type='view') %}
  {% do braid_revoke_others(view) %}
  {% do run_query(braid_create('view', view, query)) %}
  {% set breaches = adapter.contract_breaches(model.columns, adapter.get_columns_in_relation(view)) %}
  {% do run_query(get_drop_sql(view)) %}
  {% if breaches %}
    {{ exceptions.raise_compiler_error('the model breaks its contract: ' ~ breaches | join('; ')) }}
  {% endif %}

  {% set names, conditions = [], [] %}
  {% for column in model.columns.values() %}
    {% do names.append(adapter.quote(column.name | replace('"', '""'))) %}
    {% for constraint in column.constraints %}
      {% do conditions.extend(braid_conditions(constraint, names[-1:])) %}
    {% endfor %}
  {% endfor %}
  {% for constraint in model.constraints %}
    {% do conditions.extend(braid_conditions(constraint, constraint.columns)) %}
  {% endfor %}
  {% set checked %}
    select {{ names | join(', ') }} from (
{{ query }}
    )
    {%- for condition in conditions if kind == 'table' %}
    {{ 'where' if loop.first else 'and' }} case when not ({{ condition }}) then error('a row breaks the constraint {{ condition | replace("'", "''") }}') else true end
    {%- endfor %}
  {% endset %}
  {{ return(checked) }}
{% endmacro %}

{% macro braid_conditions(constraint, columns) %}
  {% if constraint.type == 'check' %}
    {{ return([constraint.expression]) }}
  {% elif constraint.type != 'not_null' and constraint.get('warn_unenforced', true) %}
    {% do exceptions.warn('braid does not enforce a ' ~ constraint.type ~ ' constraint of ' ~ model.name ~ ' across rows; add a test, and set warn_unenforced: false') %}
  {% endif %}
  {% set conditions = [] %}
  {% for column in columns if constraint.type in ['not_null', 'primary_key'] %}
    {% do conditions.append(column ~ ' is not null') %}
  {% endfor %}
  {{ return(conditions) }}
{% endmacro %}
