SELECT route, count(*) FILTER (risk > 0.5) AS suspects, max(risk) AS worst
FROM (SELECT route, risk(grams, route) AS risk FROM parcels) GROUP BY route ORDER BY route
