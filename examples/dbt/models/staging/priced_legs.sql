select legs.*, kg * per_kg as price
from {{ ref('legs') }} left join {{ ref('tariffs') }} using (route)
