{# dbt's portable functions, where its default is not DuckDB's SQL. #}

{% macro braid__current_timestamp() -%}
  now()
{%- endmacro %}

{% macro braid__dateadd(datepart, interval, from_date_or_timestamp) -%}
  (({{ from_date_or_timestamp }}) + interval '1 {{ datepart }}' * ({{ interval }}))
{%- endmacro %}

{% macro braid__datediff(first_date, second_date, datepart) -%}
  date_diff('{{ datepart }}', ({{ first_date }})::timestamp, ({{ second_date }})::timestamp)
{%- endmacro %}

{# DuckDB's float has only four bytes. #}
{% macro braid__type_float() -%}
  double
{%- endmacro %}
