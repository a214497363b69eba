{# A Python file in a project's functions folder. Its entry_point is the handler, and meta may name an environment. #}
{% macro braid__scalar_function_python(target_relation) %}
  {%- set environment = model.config.get('meta', {}).get('environment') -%}
  create or replace function {{ target_relation.render() }} (
    {%- for argument in model.arguments -%}
      {{ argument.name }} {{ argument.data_type }}
      {%- if argument.get('default_value') is not none %} default {{ argument.default_value }}{% endif %}{{ ', ' if not loop.last }}
    {%- endfor -%}
  )
  returns {{ model.returns.data_type }} language python {{ 'deterministic' if model.config.get('volatility') == 'deterministic' }}
  with (handler = '{{ escape_single_quotes(model.config.get('entry_point')) }}'
    {%- if environment %}, environment = '{{ escape_single_quotes(environment) }}'{% endif %})
  as '{{ escape_single_quotes(model.compiled_code) }}'
{% endmacro %}
