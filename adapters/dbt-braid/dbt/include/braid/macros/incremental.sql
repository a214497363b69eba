{# Each strategy is one statement, so a model's change takes effect whole or not at all.
   Its source is the model's query itself. A temporary table would send the new rows twice. #}

{% materialization incremental, adapter='braid' %}
  {% set relation = this.incorporate(type='table') %}
  {% set strategy = adapter.get_incremental_strategy_macro(context, config.get('incremental_strategy') or 'default') %}
  {% set existing = load_cached_relation(this) %}
  {# dbt retry repeats --full-refresh for the first failed batch of a microbatch model, which would replace those that succeeded. #}
  {% if existing is none or existing.is_view or should_full_refresh() and not config.model.previous_batch_results %}
    {{ return(braid_replace('table', sql)) }}
  {% endif %}

  {% do braid_check_config() %}
  {% do braid_run_pre_hooks() %}
  {% do braid_revoke_others(relation) %}
  {% set put_off = braid_put_off_grants() %}
  {% if braid_loses_values(relation, sql) or braid_may_break_contract(relation) %}
    {% call(staged) braid_stage(relation, put_off, grown=existing) %}
      {% do braid_grow(staged, strategy) %}
    {% endcall %}
  {% elif braid_has_post_hooks() %}
    {% do braid_grow_after_hooks(relation, strategy, put_off) %}
  {% else %}
    {% do braid_grow(relation, strategy) %}
  {% endif %}
  {% do braid_after_publishing(put_off) %}
  {{ return({'relations': [relation]}) }}
{% endmaterialization %}

{% macro braid_grow(relation, strategy) %}
  {% call(source, columns) braid_with_new_rows(relation) %}
    {% do braid_run_main(braid_growth(relation, strategy, source, columns)) %}
  {% endcall %}
{% endmacro %}

{% macro braid_growth(relation, strategy, source, columns, header=true) -%}
  {{ header and config.get('sql_header') or '' }}
  {{ strategy({
    'target_relation': relation, 'unique_key': config.get('unique_key'), 'temp_relation': source, 'dest_columns': columns,
    'incremental_predicates': config.get('predicates') or config.get('incremental_predicates') or [],
  }) }}
{%- endmacro %}

{# Fits a table's columns to the model's query. The body is given that as a subquery, and the columns to fill.
   A source may widen again before its statement is sent, or while that waits. It then fails before it has changed anything. #}
{% macro braid_with_new_rows(relation) %}
  {% set body = caller %}
  {% call adapter.again_if_types_change() %}
    {% set query = braid_under_contract('table', this, sql) %}
    {% call(view) braid_describe(query) %}
      {% set approach = incremental_validate_on_schema_change(config.get('on_schema_change')) %}
      {% set columns = process_schema_changes(approach, view, relation) %}
      {% set checks = braid_widen(relation, adapter.get_columns_in_relation(view)) if approach in ['ignore', 'append_new_columns'] %}
      {% set source = '(\n' ~ query ~ '\n)' %}
      {% do run_query("set braid.fixed_types = on; set braid.expected_view = '" ~ view.schema ~ '.' ~ view.identifier ~ "'") %}
      {% do body(
        '(select * replace (' ~ checks | join(', ') ~ ') from ' ~ source ~ ')' if checks else source,
        columns or adapter.get_columns_in_relation(relation)
      ) %}
      {% do adapter.tidy_up('reset braid.fixed_types; reset braid.expected_view') %}
    {% endcall %}
  {% endcall %}
{% endmacro %}

{# A post-hook may fail, so it runs before the model changes. It may also consume the model's source, so the new rows are computed
   first, into a table of their own. To stage the model costs a copy of it, which is made only when a hook turns out to use it. #}
{% macro braid_grow_after_hooks(relation, strategy, put_off) %}
  {% set rows = relation.incorporate(path={'identifier': relation.identifier ~ '__dbt_rows'}) %}
  {% set run = {'relation': relation, 'strategy': strategy, 'rows': rows} %}
  {% call adapter.undo_on_failure([get_drop_sql(rows), get_drop_sql(adapter.staged(relation))]) %}
    {% call(source, columns) braid_with_new_rows(relation) %}
      {# The table reads the model, and so is as closed as that. To revoke its name would close the model to its grantees too. #}
      {% do braid_run_main((config.get('sql_header') or '') ~ '\ncreate or replace table ' ~ rows ~ ' as select * from ' ~ source
        ~ ' where not exists (from ' ~ relation ~ ' where false)') %}
      {% do run.update(columns=columns) %}
    {% endcall %}
    {% set growth = braid_growth(relation, strategy, rows, run.columns, header=false) %}
    {% if braid_may_fail(growth, rows) %}
      {% do braid_stage_new_rows(run) %}
    {% endif %}
    {% set stage = none if run.get('version') else [braid_stage_new_rows, run] %}
    {% do braid_run_post_hooks_and_publish(relation, put_off, [braid_publish_new_rows, run, growth], stage) %}
  {% endcall %}
  {% do adapter.tidy_up(get_drop_sql(rows)) %}
{% endmacro %}

{% macro braid_publish_new_rows(run, growth) %}
  {% do braid_publish_staged(run.relation, run.version) if run.get('version') else braid_run_main(growth) %}
{% endmacro %}

{% macro braid_stage_new_rows(run) %}
  {% set staged = adapter.staged(run.relation) %}
  {% do run.update(version=braid_begin_staged(staged, run.relation)) %}
  {% do braid_run_main(braid_growth(staged, run.strategy, run.rows, run.columns, header=false)) %}
{% endmacro %}

{# Says whether the strategy's statement may fail on these rows, which hooks should not have run before. It fails if that cannot be bound. #}
{% macro braid_may_fail(growth, rows) %}
  {% set strategy, key = config.get('incremental_strategy') or 'merge', config.get('unique_key') %}
  {% if strategy not in adapter.valid_incremental_strategies() %}
    {{ return(true) }}
  {% endif %}
  {% do run_query('explain ' ~ growth) %}
  {{ return(strategy == 'merge' and key and run_query(
    'select 1 from ' ~ rows ~ ' group by ' ~ braid_keys({'unique_key': key}) | join(', ') ~ ' having count(*) > 1 limit 1'
  ) | length > 0) }}
{% endmacro %}

{# The body is given a view of the query, which shows its columns without running it. #}
{% macro braid_describe(query) %}
  {% set body, view = caller, make_temp_relation(this).incorporate(type='view') %}
  {% do braid_drop_leftover(view) %}
  {% do braid_revoke_others(view) %}
  {% do run_query(braid_create('view', view, query)) %}
  {% call adapter.undo_on_failure([get_drop_sql(view)]) %}
    {% do body(view) %}
  {% endcall %}
  {% do adapter.tidy_up(get_drop_sql(view)) %}
  {% do adapter.cache_dropped(view) %}
{% endmacro %}

{# Says whether on_schema_change would drop a column or change its type, which must not outlast a model that then fails. #}
{% macro braid_loses_values(relation, query) %}
  {% set changes = {} %}
  {% if config.get('on_schema_change') == 'sync_all_columns' %}
    {% call(view) braid_describe(query) %}
      {% do changes.update(check_for_schema_changes(view, relation)) %}
    {% endcall %}
  {% endif %}
  {{ return(changes.get('target_not_in_source') or changes.get('new_target_types')) }}
{% endmacro %}

{% macro braid__get_incremental_default_sql(args) %}
  {{ return(get_incremental_merge_sql(args)) }}
{% endmacro %}

{% macro braid__get_incremental_append_sql(args) %}
  insert into {{ args.target_relation }} {{ braid_new_rows(args) }}
{% endmacro %}

{% macro braid__get_incremental_insert_overwrite_sql(args) %}
  {% set partition = braid_partition_columns() %}
  insert overwrite {{ args.target_relation }} {% if partition %}partition ({{ partition }}){% endif %} {{ braid_new_rows(args) }}
{% endmacro %}

{% macro braid__get_incremental_merge_sql(args) %}
  {% if not args.unique_key %}
    {{ return(get_incremental_append_sql(args)) }}
  {% endif %}
  {% set updated = get_merge_update_columns(config.get('merge_update_columns'), config.get('merge_exclude_columns'), args.dest_columns) %}
  merge into {{ args.target_relation }} as DBT_INTERNAL_DEST
  using {{ args.temp_relation }} as DBT_INTERNAL_SOURCE
  on {{ braid_keys_match(args) }}
  when matched then update set {% for name in updated %}{{ name }} = DBT_INTERNAL_SOURCE.{{ name }}{{ ', ' if not loop.last }}{% endfor %}
  when not matched then {{ braid_merge_insert(args) }}
{% endmacro %}

{# Each new row comes twice. One copy deletes the old rows of its key, and the other matches nothing, and so is inserted.
   Its columns are renamed, since this strategy's predicates name the table's without an alias. #}
{% macro braid__get_incremental_delete_insert_sql(args) %}
  {% if not args.unique_key %}
    {{ return(get_incremental_append_sql(args)) }}
  {% endif %}
  merge into {{ args.target_relation }} as DBT_INTERNAL_DEST
  using (
    select {% for key in braid_keys(args) %}{{ key }} as dbt_key_{{ loop.index }}, {% endfor %}
      {% for column in args.dest_columns %}{{ column.quoted }} as dbt_value_{{ loop.index }}, {% endfor %}
      unnest([true, false]) as dbt_deletes
    from {{ args.temp_relation }}
  ) as DBT_INTERNAL_SOURCE
  on dbt_deletes
    {% for key in braid_keys(args) %} and {{ equals('dbt_key_' ~ loop.index, key) }}{% endfor %}
    {% for predicate in args.incremental_predicates %} and ({{ predicate }}){% endfor %}
  when matched then delete
  when not matched and not dbt_deletes then insert ({{ get_quoted_csv(args.dest_columns | map(attribute='name')) }})
    values ({% for column in args.dest_columns %}dbt_value_{{ loop.index }}{{ ', ' if not loop.last }}{% endfor %})
{% endmacro %}

{# The batch's period is emptied even if it has no rows any more. Its edges are written as dbt writes them to filter the model's inputs. #}
{% macro braid__get_incremental_microbatch_sql(args) %}
  {% set time = 'DBT_INTERNAL_DEST.' ~ config.get('event_time') %}
  merge into {{ args.target_relation }} as DBT_INTERNAL_DEST
  using {{ args.temp_relation }} as DBT_INTERNAL_SOURCE
  on false
  when not matched by source and {{ time }} >= '{{ model.batch.event_time_start }}' and {{ time }} < '{{ model.batch.event_time_end }}'
    {% for predicate in args.incremental_predicates %} and ({{ predicate }}){% endfor %}
    then delete
  when not matched then {{ braid_merge_insert(args) }}
{% endmacro %}

{% macro braid_new_rows(args) -%}
  by name select {{ get_quoted_csv(args.dest_columns | map(attribute='name')) }} from {{ args.temp_relation }}
{%- endmacro %}

{% macro braid_keys(args) %}
  {{ return([args.unique_key] if args.unique_key is string else args.unique_key) }}
{% endmacro %}

{% macro braid_keys_match(args) -%}
  {% for key in braid_keys(args) -%}
    {{ ' and ' if not loop.first }}{{ equals('DBT_INTERNAL_SOURCE.' ~ key, 'DBT_INTERNAL_DEST.' ~ key) }}
  {%- endfor %}
  {%- for predicate in args.incremental_predicates %} and ({{ predicate }}){% endfor %}
{%- endmacro %}

{% macro braid_merge_insert(args) -%}
  insert ({{ get_quoted_csv(args.dest_columns | map(attribute='name')) }})
  values ({% for column in args.dest_columns %}DBT_INTERNAL_SOURCE.{{ column.quoted }}{{ ', ' if not loop.last }}{% endfor %})
{%- endmacro %}
