SELECT route, 100 * kg / sum(kg) OVER () AS percent FROM rollup ORDER BY route
