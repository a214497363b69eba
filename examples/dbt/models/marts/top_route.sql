{{ config(materialized='view') }}
select route from {{ ref('route_shares') }} order by percent desc, route limit 1
