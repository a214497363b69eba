select route, round(100 * sum(revenue) / sum(sum(revenue)) over (), 1) as percent
from {{ ref('route_days') }}
group by route
