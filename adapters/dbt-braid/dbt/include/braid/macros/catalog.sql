{% macro braid__list_schemas(database) %}
  {{ return(run_query('select schema_name from information_schema.schemata')) }}
{% endmacro %}

{% macro braid__list_relations_without_caching(schema_relation) %}
  {% call statement('relations', fetch_result=True) %}
    select table_catalog, table_name, table_schema, if(table_type = 'VIEW', 'view', 'table')
    from information_schema.tables
    where lower(table_schema) = lower('{{ schema_relation.schema }}')
  {% endcall %}
  {{ return(load_result('relations').table) }}
{% endmacro %}

{% macro braid__get_columns_in_relation(relation) %}
  {% call statement('columns', fetch_result=True) %}
    select attname, coalesce(col_description(attrelid, attnum), format_type(atttypid, atttypmod))
    from pg_attribute
    where attrelid = to_regclass('{{ adapter.standing_for(relation) }}')
    order by attnum
  {% endcall %}
  {{ return(sql_convert_columns_in_relation(load_result('columns').table)) }}
{% endmacro %}

{% macro braid__get_catalog(information_schema, schemas) %}
  {% call statement('catalog', fetch_result=True) %}
    select table_catalog as table_database, table_schema, table_name, table_type, column_name, ordinal_position as column_index, data_type as column_type,
      null::text as table_comment, null::text as table_owner, null::text as column_comment
    from information_schema.tables join information_schema.columns using (table_catalog, table_schema, table_name)
    where lower(table_schema) in ({% for schema in schemas %}lower('{{ schema }}'){{ ', ' if not loop.last }}{% endfor %})
    order by table_schema, table_name, column_index
  {% endcall %}
  {{ return(load_result('catalog').table) }}
{% endmacro %}
