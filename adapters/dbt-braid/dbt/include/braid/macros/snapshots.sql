{# dbt's own materialization works out the changes in a staging table, and applies them in one MERGE. #}

{% materialization snapshot, adapter='braid' %}
  {% do braid_check_config() %}
  {% do braid_revoke_others(this) %}
  {# The staging table reads the snapshot, and so is as closed as that. To revoke its name would close the snapshot to its grantees too. #}
  {{ return(dbt.materialization_snapshot_default()) }}
{% endmaterialization %}

{% macro braid__snapshot_get_time() -%}
  (now() at time zone 'UTC')
{%- endmacro %}

{% macro braid__snapshot_string_as_time(timestamp) -%}
  timestamp '{{ timestamp }}'
{%- endmacro %}

{% macro braid__post_snapshot(staging_relation) %}
  {% do drop_relation(staging_relation.incorporate(type='table')) %}
{% endmacro %}
