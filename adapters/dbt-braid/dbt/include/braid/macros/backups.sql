{# Braid has no transactions, so a change that may have to be undone begins with a backup. #}

{# Gives the statements that undo a model's replacement. A table is copied and not renamed, so that its readers never miss it. #}
{% macro braid_way_back(existing, relation) %}
  {% if existing is none %}
    {{ return([get_drop_sql(relation)]) }}
  {% elif existing.is_view %}
    {% set query = run_query("select pg_get_viewdef('" ~ existing ~ "')")[0][0] %}
    {% if not query %}
      {{ exceptions.raise_compiler_error('the catalog is too large to show ' ~ existing ~ ', so a failed post-hook could not be undone; drop that view first') }}
    {% endif %}
    {{ return(['create or replace view ' ~ relation ~ ' as ' ~ query]) }}
  {% endif %}
  {% set old = make_backup_relation(relation, 'table') %}
  {% do braid_drop_leftover(old) %}
  {% do run_query(braid_copy(existing, old)) %}
  {% do adapter.cache_added(old) %}
  {{ return(braid_put_back(old, relation)) }}
{% endmacro %}

{# Gives the statements that put a backup in its model's place. The first fails if another run has dropped the backup, so that the model stays. #}
{% macro braid_put_back(old, relation) %}
  {% set checks = [braid_refuse_others_writes(old, relation)] if relation.is_table else [] %}
  {% if old.is_table and relation.is_table %}
    {{ return(checks + [braid_copy(old, relation), get_drop_sql(old)]) }}
  {% endif %}
  {{ return(checks + ["select error('its backup is gone') where to_regclass('" ~ old ~ "') is null", get_drop_sql(relation), braid_rename(old, relation)]) }}
{% endmacro %}

{# A backup is left by a run that did not succeed. Its model is then missing, or may have rows that no hook has passed. #}
{% macro braid_recover(relation) %}
  {% set old = load_cached_relation(make_backup_relation(relation, relation.type)) %}
  {% set unchecked = load_cached_relation(relation) %}
  {% if old is not none and unchecked is not none and unchecked.is_table and not braid_may_be_put_back(unchecked, old) %}
    {% do braid_drop_leftover(old) %}
  {% elif old is not none %}
    {% for step in ([braid_rename(old, relation)] if unchecked is none else braid_put_back(old, unchecked)) %}
      {% do run_query(step) %}
    {% endfor %}
    {% do adapter.cache_dropped(old) %}
    {% do adapter.cache_dropped(relation) %}
    {% do adapter.cache_added(relation.incorporate(type=old.type)) %}
  {% endif %}
{% endmacro %}

{# A table that someone else made must stay. So must one that is older than its backup and has been written to, since no run has replaced it. #}
{% macro braid_may_be_put_back(relation, old) %}
  {% set query %}
    select count(*) from ({{ braid_job_of(relation) }}) as made
    where {{ braid_is_signed('made') }}
      and not exists (from ({{ braid_job_of(old) }}) as copied, ({{ braid_option(relation, 'writes') }}) where copied.ended > made.ended)
  {% endset %}
  {{ return(run_query(query)[0][0] > 0) }}
{% endmacro %}

{# Gives a statement that fails unless this model's own statements account for all the writes that the catalog counts for a table,
   and for the table itself if that is newer than its backup. #}
{% macro braid_refuse_others_writes(old, relation) -%}
  select error('others have written to {{ relation }} since it was backed up; keep the rows that you want in it, and then drop {{ old }}')
  where coalesce((select max(value::bigint) from ({{ braid_option(relation, 'writes') }})), 0) > (
    select count(*) from information_schema.jobs as own, ({{ braid_job_of(relation) }}) as made
    where {{ braid_is_signed('own') }} and own.state = 'finished' and own.job_id <> made.job_id and own.ended >= made.ended
      and lower('{{ relation.schema }}.{{ relation.identifier }}') in (lower(own.table_name), 'public.' || lower(own.table_name))
  ) or not exists (
    from ({{ braid_job_of(relation) }}) as made
    where {{ braid_is_signed('made') }} or made.ended < (select max(ended) from ({{ braid_job_of(old) }}))
  )
{%- endmacro %}

{% macro braid_job_of(relation) -%}
  from information_schema.jobs where contains(obj_description(to_regclass('{{ relation }}')), job_id)
{%- endmacro %}

{% macro braid_is_signed(job) -%}
  contains({{ job }}.query, '{{ adapter.signature() }}')
{%- endmacro %}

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
