-- priority: 10
SELECT route, sum(kg) AS kg FROM shipments WHERE day = $day GROUP BY route ORDER BY route
