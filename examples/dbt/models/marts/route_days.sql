select route, day, count(*) as shipments, sum(kg)::bigint as kg, sum(price) as revenue, {{ dbt.dateadd('day', 30, 'day') }} as due
from {{ ref('priced_legs') }}
group by route, day
