select route, split_part(route, '-', 1) as origin, split_part(route, '-', 2) as destination, kg, day
from {{ source('logs', 'shipments') }}
