{# Grants belong to a name, and a new name is open to all. So a model's are narrowed before it is built, and widened once it has passed its hooks. #}

{% macro braid_revoke_others(relation, grants=none) %}
  {% set wanted = braid_grantees(config.get('grants') if grants is none else grants) %}
  {% if wanted is none %}
    {{ return('') }}
  {% endif %}
  {% set exists = load_cached_relation(relation) is not none %}
  {% if not exists and 'public' in wanted %}
    {{ return('') }}
  {% elif not exists %}
    {% do run_query('revoke select on future table ' ~ relation ~ ' from public') %}
  {% endif %}
  {% set others = [] %}
  {% set own = braid_grantee(run_query('select current_user')[0][0]) %}
  {% for row in run_query('show grants on ' ~ relation) if braid_grantee(row['grantee']) not in wanted + [own] %}
    {% do others.append(braid_grantee(row['grantee'])) %}
  {% endfor %}
  {% if others %}
    {% do run_query('revoke select on ' ~ relation ~ ' from ' ~ others | join(', ')) %}
  {% endif %}
{% endmacro %}

{# This grants again what is granted already, since an administrator's grant opens only the rows that a table has at that moment. #}
{% macro braid_grant(relation, grants=none) %}
  {% set wanted = braid_grantees(config.get('grants') if grants is none else grants) %}
  {% if wanted %}
    {% do run_query('grant select on ' ~ relation ~ ' to ' ~ wanted | join(', ')) %}
  {% endif %}
{% endmacro %}

{# Other packages' materializations call this. #}
{% macro braid__apply_grants(relation, grant_config, should_revoke=True) %}
  {% do braid_revoke_others(relation, grant_config or {}) %}
  {% do braid_grant(relation, grant_config or {}) %}
{% endmacro %}

{# Gives none if the model has no grants, which leaves them as they are. #}
{% macro braid_grantees(grants) %}
  {% set all = [] %}
  {% for privilege, users in (grants or {}).items() %}
    {% if privilege | lower != 'select' %}
      {{ exceptions.raise_compiler_error('braid has no privilege ' ~ privilege ~ '; only select can be granted') }}
    {% endif %}
    {% for user in ([users] if users is string else users) %}
      {% do all.append(braid_grantee(user)) %}
    {% endfor %}
  {% endfor %}
  {{ return(all if grants else none) }}
{% endmacro %}

{% macro braid_grantee(user) %}
  {{ return('public' if user | lower == 'public' else adapter.quote(user | string | replace('"', ''))) }}
{% endmacro %}
