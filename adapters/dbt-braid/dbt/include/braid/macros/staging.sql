{# Braid has no transactions. So a change that takes several statements, or that a post-hook may reject, is made in a staged table,
   which then takes the model's name in one step. Until then the model's readers have its old rows. #}

{# The body is given the staged relation. If `grown` is set, that begins as a copy of it. #}
{% macro braid_stage(relation, grown=none) %}
  {% set staged = relation.incorporate(path={'identifier': relation.identifier ~ '__dbt_staged'}) %}
  {% do braid_drop_leftover(staged) %}
  {% do braid_revoke_others(staged) %}
  {% set version = braid_version_of(grown) if grown else none %}
  {% set body, put_off = caller, [] %}
  {% call adapter.undo_on_failure([get_drop_sql(staged)]) %}
    {% if grown %}
      {% do run_query(braid_copy(grown, staged)) %}
    {% endif %}
    {% do body(staged, put_off) %}
    {% do braid_grant(staged) %}
    {% if grown and braid_version_of(grown) != version %}
      {{ exceptions.raise_compiler_error('others have written to ' ~ grown ~ ' since it was copied for this run; run the model again') }}
    {% endif %}
    {% do run_query(braid_rename(staged, relation) ~ ' or replace') %}
  {% endcall %}
  {% do adapter.cache_dropped(staged) %}
  {% do adapter.cache_dropped(relation) %}
  {% for sql in put_off %}
    {% do run_query(sql) %}
  {% endfor %}
{% endmacro %}

{# The hooks are written for the model's own name. #}
{% macro braid_run_post_hooks_on(staged, put_off) %}
  {% call adapter.redirect(this, staged, put_off) %}
    {{ run_hooks(post_hooks, inside_transaction=True) }}
  {% endcall %}
{% endmacro %}

{# To stage a table that grows costs a copy of it, which hooks that only grant it or write a log need not pay.
   One that calls a macro may do anything, and cannot be rendered twice to find out. #}
{% macro braid_post_hooks_may_read() %}
  {% for hook in post_hooks if hook.transaction %}
    {% if not adapter.is_plain_template(hook.sql) or adapter.reads_or_writes(render(hook.sql), this) %}
      {{ return(true) }}
    {% endif %}
  {% endfor %}
  {{ return(false) }}
{% endmacro %}

{# Gives the job that made a table, and the count of the statements that have written to it since. #}
{% macro braid_version_of(relation) %}
  {% set query %}
    select regexp_extract(obj_description(to_regclass('{{ relation }}')), 'job \S+'), (select max(value) from ({{ braid_option(relation, 'writes') }}))
  {% endset %}
  {{ return(run_query(query)[0] | list) }}
{% endmacro %}

{% macro braid_option(relation, name) -%}
  select option[{{ name | length + 2 }}:] as value
  from (select unnest(reloptions) as option from pg_class where oid = to_regclass('{{ relation }}')) where starts_with(option, '{{ name }}=')
{%- endmacro %}

{# Gives a statement that copies a table with its own partitions, which need not be those of the model's present settings. #}
{% macro braid_copy(source, target) -%}
  create or replace table {{ target }}
  {%- for row in run_query(braid_option(source, 'partition_by')) %}
    {{- ' partitioned by (' if loop.first }}{{ adapter.quote(row[0] | replace('"', '""')) }}{{ ')' if loop.last else ', ' }}
  {%- endfor %} as from {{ source }}
{%- endmacro %}
