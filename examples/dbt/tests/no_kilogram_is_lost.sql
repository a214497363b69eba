select * from (select sum(kg) as kg from {{ ref('route_days') }}) as made, (select sum(kg) as kg from {{ source('logs', 'shipments') }}) as loaded
where made.kg is distinct from loaded.kg
