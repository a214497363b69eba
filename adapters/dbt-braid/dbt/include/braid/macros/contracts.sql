{# A contract is checked before its model is built, and its constraints inside the statement that builds it.
   If anything else may bring in a row that breaks them, the model is staged, and all its rows are checked before they are published. #}

{% macro braid_has_contract() %}
  {{ return(config.get('contract') and config.get('contract').enforced) }}
{% endmacro %}

{# Gives the model's query with the contract's columns in order. It fails on a row that breaks a constraint. #}
{% macro braid_under_contract(kind, relation, query) %}
  {% if not braid_has_contract() %}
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

  {% set checked %}
    select {% for column in model.columns.values() %}{{ braid_declared_name(column) }}{{ ', ' if not loop.last }}{% endfor %} from (
{{ query }}
    )
    {%- for condition in braid_constraints(warn=true) if kind == 'table' %}
    {{ 'where' if loop.first else 'and' }} case when not ({{ condition }}) then error('a row breaks the constraint {{ condition | replace("'", "''") }}') else true end
    {%- endfor %}
  {% endset %}
  {{ return(checked) }}
{% endmacro %}

{% macro braid_declared_name(column) %}
  {{ return(adapter.quote(column.name | replace('"', '""'))) }}
{% endmacro %}

{# Says whether a table that grows may break the contract, though its new rows do not. #}
{% macro braid_may_break_contract(relation) %}
  {% if not braid_has_contract() %}
    {{ return(false) }}
  {% endif %}
  {% set mixes_rows = config.get('merge_update_columns') or config.get('merge_exclude_columns') %}
  {{ return(
    mixes_rows and braid_constraints() | reject('in', braid_constraints(checks=false)) | list
    or braid_undeclared_types(relation) or braid_broken_constraint(relation)
  ) }}
{% endmacro %}

{% macro braid_hold_to_contract(staged) %}
  {% if braid_has_contract() %}
    {% for name, type in braid_undeclared_types(staged).items() %}
      {% if staged.is_view %}
        {{ exceptions.raise_compiler_error('the model breaks its contract: a hook has changed its column ' ~ name) }}
      {% endif %}
      {% do alter_column_type(staged, name, type) %}
    {% endfor %}
    {% set broken = staged.is_table and braid_broken_constraint(staged) %}
    {% if broken %}
      {{ exceptions.raise_compiler_error('a row breaks the constraint ' ~ broken ~ '; if it is an old one, correct it or run with --full-refresh') }}
    {% endif %}
  {% endif %}
{% endmacro %}

{# Gives the contract's type for each column that a relation lacks, or has with another. #}
{% macro braid_undeclared_types(relation) %}
  {{ return(adapter.undeclared_types(model.columns, adapter.get_columns_in_relation(relation))) }}
{% endmacro %}

{% macro braid_broken_constraint(relation) %}
  {% set conditions = braid_constraints() %}
  {% if conditions %}
    {% set query %}
      select min(case {% for condition in conditions %} when not ({{ condition }}) then {{ loop.index0 }} {% endfor %} end) from {{ relation }}
    {% endset %}
    {% set first = run_query(query)[0][0] %}
    {{ return(none if first is none else conditions[first | int]) }}
  {% endif %}
  {{ return(none) }}
{% endmacro %}

{# Gives the contract's constraints as SQL. #}
{% macro braid_constraints(warn=false, checks=true) %}
  {% set conditions = [] %}
  {% for column in model.columns.values() %}
    {% for constraint in column.constraints if checks or constraint.type != 'check' %}
      {% do conditions.extend(braid_conditions(constraint, [braid_declared_name(column)], warn)) %}
    {% endfor %}
  {% endfor %}
  {% for constraint in model.constraints if checks or constraint.type != 'check' %}
    {% do conditions.extend(braid_conditions(constraint, constraint.columns, warn)) %}
  {% endfor %}
  {{ return(conditions) }}
{% endmacro %}

{% macro braid_conditions(constraint, columns, warn) %}
  {% if constraint.type == 'check' %}
    {{ return([constraint.expression]) }}
  {% elif warn and constraint.type != 'not_null' and constraint.get('warn_unenforced', true) %}
    {% do exceptions.warn('braid does not enforce a ' ~ constraint.type ~ ' constraint of ' ~ model.name ~ ' across rows; add a test, and set warn_unenforced: false') %}
  {% endif %}
  {% set conditions = [] %}
  {% for column in columns if constraint.type in ['not_null', 'primary_key'] %}
    {% do conditions.append(column ~ ' is not null') %}
  {% endfor %}
  {{ return(conditions) }}
{% endmacro %}
