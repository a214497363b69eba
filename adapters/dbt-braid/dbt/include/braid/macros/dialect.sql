{# dbt's portable functions, where its default is not DuckDB's SQL. #}

{% macro braid__current_timestamp() -%}
  now()
{%- endmacro %}

{% macro braid__current_timestamp_in_utc_backcompat() -%}
  (now() at time zone 'UTC')
{%- endmacro %}

{# DuckDB multiplies an interval only by integers of 32 bits, which the milliseconds since 1970 exceed. #}
{% macro braid__dateadd(datepart, interval, from_date_or_timestamp) -%}
  ({{ adapter.typed_time(from_date_or_timestamp) }} + interval '1 {{ datepart }}' * ({{ interval }})::double)
{%- endmacro %}

{# dbt counts the boundaries between two times. DuckDB does too, except that it counts whole weeks.
   Weeks begin on Sunday here, as in dbt's adapter for Postgres, and date_trunc's begin on Monday. #}
{% macro braid__datediff(first_date, second_date, datepart) -%}
  {%- set first, second = adapter.typed_time(first_date) ~ '::timestamp', adapter.typed_time(second_date) ~ '::timestamp' -%}
  {%- if datepart | lower in ['week', 'weeks', 'w'] -%}
    date_diff('week', date_trunc('week', {{ first }} + interval '1 day'), date_trunc('week', {{ second }} + interval '1 day'))
  {%- else -%}
    date_diff('{{ datepart }}', {{ first }}, {{ second }})
  {%- endif -%}
{%- endmacro %}

{% macro braid__date_trunc(datepart, date) -%}
  date_trunc('{{ datepart }}', {{ adapter.typed_time(date) }})
{%- endmacro %}

{# The limit counts the values that are joined, and NULL is never one of them. #}
{% macro braid__listagg(measure, delimiter_text, order_by_clause, limit_num) -%}
  {%- if limit_num -%}
    list_aggregate(list_filter(list({{ measure }} {{ order_by_clause or '' }}), lambda item: item is not null)[1:{{ limit_num }}],
      'string_agg', {{ delimiter_text }})
  {%- else -%}
    string_agg({{ measure }}, {{ delimiter_text }} {{ order_by_clause or '' }})
  {%- endif -%}
{%- endmacro %}

{% macro braid__safe_cast(field, type) -%}
  try_cast({{ field }} as {{ type }})
{%- endmacro %}

{# DuckDB's float has only four bytes. #}
{% macro braid__type_float() -%}
  double
{%- endmacro %}
