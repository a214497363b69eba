{# Braid has no transactions. So a model is published last, by one statement, once nothing else can fail. A change that takes
   several statements, or that a post-hook uses, is made in a staged table, which then takes the model's name.
   Until then the model's readers have its old rows. #}

{# The body is given the staged relation, and the post-hooks follow it. If `grown` is set, that begins as a copy of it. #}
{% macro braid_stage(relation, put_off, grown=none) %}
  {% set body, staged = caller, adapter.staged(relation) %}
  {% call adapter.undo_on_failure([get_drop_sql(staged)]) %}
    {% set version = braid_begin_staged(staged, grown) %}
    {% do body(staged) %}
    {% do braid_run_post_hooks_and_publish(relation, put_off, [braid_publish_staged, relation, version]) %}
  {% endcall %}
{% endmacro %}

{# Gives the version of the table that it has copied, if any. #}
{% macro braid_begin_staged(staged, grown) %}
  {% do braid_drop_leftover(staged) %}
  {% do braid_revoke_others(staged) %}
  {% if not grown %}
    {{ return('') }}
  {% endif %}
  {% set version = braid_version_of(grown) %}
  {% do run_query(braid_copy(grown, staged)) %}
  {{ return(version) }}
{% endmacro %}

{# The rename fails if others have written to the model since it had that version. #}
{% macro braid_publish_staged(relation, version) %}
  {% set staged = adapter.staged(relation) %}
  {% do braid_hold_to_contract(staged) %}
  {% do braid_grant(staged) %}
  {% do run_query("set local braid.expected_table = '" ~ version ~ "'; " ~ braid_rename(staged, relation) ~ ' or replace') %}
  {% do adapter.cache_dropped(staged) %}
  {% do adapter.cache_dropped(relation) %}
{% endmacro %}

{% macro braid_has_post_hooks() %}
  {{ return(post_hooks | selectattr('transaction') | list | length > 0) }}
{% endmacro %}

{% macro braid_run_hooks(hooks, inside_transaction) %}
  {{ run_hooks(hooks, inside_transaction=inside_transaction) }}
  {% do adapter.commit() %}
{% endmacro %}

{# The hooks are written for the model's own name. A view or a seed has no rows that they could take from a source. #}
{% macro braid_run_post_hooks_and_publish(relation, put_off, publish, stage=none) %}
  {% set query = sql if braid_has_post_hooks() and not relation.is_view and model.resource_type != 'seed' else '' %}
  {% call adapter.publish_after(this, query, put_off, publish, stage) %}
    {% do braid_run_hooks(post_hooks, true) %}
  {% endcall %}
{% endmacro %}

{# Has the node check the model's grants. Gives the list of those to send once it is published, to which hooks add theirs. #}
{% macro braid_put_off_grants() %}
  {% set put_off = [] %}
  {% call adapter.with_model(this, 'hidden', put_off) %}
    {% do braid_grant(this) %}
  {% endcall %}
  {{ return(put_off) }}
{% endmacro %}

{% macro braid_after_publishing(put_off) %}
  {% for sql in put_off %}
    {% do run_query(sql) %}
  {% endfor %}
  {% do braid_run_hooks(post_hooks, false) %}
{% endmacro %}

{# Gives the job that made a table, and the count of the statements that have written to it since. #}
{% macro braid_version_of(relation) %}
  {% set query %}
    select regexp_extract(obj_description(to_regclass('{{ relation }}')), 'job (\w+)', 1),
      (select coalesce(max(value), '0') from ({{ braid_option(relation, 'writes') }}))
  {% endset %}
  {{ return(run_query(query)[0] | join('/')) }}
{% endmacro %}

{% macro braid_option(relation, name) -%}
  select option[{{ name | length + 2 }}:] as value
  from (select unnest(reloptions) as option from pg_class where oid = to_regclass('{{ relation }}')) where starts_with(option, '{{ name }}=')
{%- endmacro %}

{# Gives a statement that copies a table with its own partitions, which need not be those of the model's present settings. #}
{% macro braid_copy(source, target, columns='*') -%}
  create or replace table {{ target }}
  {%- for row in run_query(braid_option(adapter.standing_for(source), 'partition_by')) %}
    {{- ' partitioned by (' if loop.first }}{{ adapter.quote(row[0] | replace('"', '""')) }}{{ ')' if loop.last else ', ' }}
  {%- endfor %} as select {{ columns }} from {{ source }}
{%- endmacro %}
