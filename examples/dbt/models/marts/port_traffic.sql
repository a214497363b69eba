select ports.name, ports.country, {{ target.schema }}.tonnes(coalesce(sum(legs.kg), 0)) as tonnes
from {{ ref('ports') }} left join {{ ref('legs') }} on ports.code in (legs.origin, legs.destination)
group by all
