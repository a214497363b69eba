{# dbt's own materialization works out the changes in a staging table, and applies them in one MERGE. #}

{% materialization snapshot, adapter='braid' %}
  {% do braid_check_config() %}
  {% do braid_run_pre_hooks() %}
  {# The staging table reads the snapshot, and so is as closed as that. To revoke its name would close the snapshot to its grantees too. #}
  {% do braid_revoke_others(this) %}
  {% set relation, put_off, hooks = this.incorporate(type='table'), braid_put_off_grants(), post_hooks | list %}
  {# dbt's materialization would run the hooks too, at the wrong times. #}
  {% do pre_hooks.clear() %}
  {% do post_hooks.clear() %}
  {% if hooks | selectattr('transaction') | list %}
    {% call(staged) braid_stage(relation, put_off, grown=load_cached_relation(this)) %}
      {% call adapter.with_model(this, 'staged', []) %}
        {% do dbt.materialization_snapshot_default() %}
      {% endcall %}
      {% do post_hooks.extend(hooks) %}
    {% endcall %}
  {% else %}
    {% do dbt.materialization_snapshot_default() %}
    {% do post_hooks.extend(hooks) %}
  {% endif %}
  {% do braid_after_publishing(put_off) %}
  {{ return({'relations': [relation]}) }}
{% endmaterialization %}

{# A snapshot's plain timestamps are in UTC. But beside times that have a zone, DuckDB would read one in the session's zone. #}
{% macro braid__snapshot_get_time() %}
  {% if execute and model.resource_type == 'snapshot' %}
    {% set valid_to = (config.get('snapshot_table_column_names') or get_snapshot_table_column_names()).dbt_valid_to %}
    {% for column in adapter.get_columns_in_relation(this) if adapter.fold(column.name) == adapter.fold(valid_to) %}
      {% if column.dtype in ['timestamp with time zone', 'TIMESTAMPTZ_NS'] %}
        {{ return('now()') }}
      {% endif %}
    {% endfor %}
  {% endif %}
  {{ return("(now() at time zone 'UTC')") }}
{% endmacro %}

{% macro braid__snapshot_string_as_time(timestamp) -%}
  timestamp '{{ timestamp }}'
{%- endmacro %}

{% macro braid__post_snapshot(staging_relation) %}
  {% do drop_relation(staging_relation.incorporate(type='table')) %}
{% endmacro %}

{% macro braid__snapshot_check_column_exists(column_name, existing_columns) %}
  {% for name in existing_columns if adapter.fold(name) == adapter.fold(column_name) %}
    {{ return(true) }}
  {% endfor %}
  {{ return(false) }}
{% endmacro %}
