"""A web host's tables and jobs, in the form of freight.py. A job is its name, its SQL, and what a site must send for it.

Nearly all that crosses a link here is text: URLs, addresses, user agents, search phrases and log lines.
"""
from freight import hours


def moment(salt):
    return f"t + to_microseconds(pick(i, {salt}, 1000000))"


def tables(s):
    """Each table draws with salts of its own. Else its row i would repeat another table's, and flatter whatever sends a thing once."""
    homes, servers = s.spans(1.5e6), s.spans(6e6)
    people, pages, phrases = homes[-1][2], round(30e6 * s.scale), round(20e6 * s.scale)

    def near(spans, n, share, salt):
        """A row number of another table, which lies at site n for at least this share of the rows."""
        _, lo, hi = spans[n]
        return f"if(u(i, {salt}) < {share}, {lo} + pick(i, {salt + 1}, {max(1, hi - lo)}), floor({spans[-1][2]} * pow(u(i, {salt + 1}), 2))::BIGINT)"

    def requests(n):
        who, page = near(homes, n, .6, 210), f"zipf(i, 212, {pages})"
        return f"""request_of(i) AS request, {moment(213)} AS served_at, ip_of({who}) AS client, network_of({who}) AS network, agent_of({who}) AS agent,
            domain_of(tenant_of({page})) AS tenant, url_of({page}) AS url, if(u(i, 214) < .4, url_of(zipf(i, 215, {pages})), NULL) AS referrer,
            [200, 200, 200, 304, 302, 404, 206, 403, 502][1 + zipf(i, 216, 9)]::SMALLINT AS status,
            (300 + zipf({page}, 217, 2000000))::INT AS bytes, (2 + zipf(i, 218, 3000))::INT AS millis"""

    def signins(n):
        who = near(homes, n, .3, 230)
        return f"""email_of({who}) AS email, {moment(232)} AS tried_at, '{homes[n][0]}' AS region,
            ip_of({who} + zipf(i, 233, 2) * {people}) AS client, agent_of({who}) AS agent, u(i, 234) < .85 AS passed"""

    # A request's identifier is the process that served it, and a counter.
    s.macros += "CREATE MACRO request_of(i) AS (pick(i, 200, 64) << 40) + i;"
    s.table("accounts", 1.5e6, lambda n: f"""email_of(i) AS email, name_of(i) AS holder, address_of(if(u(i, 201) < .9, i, pick(i, 202, {people}))) AS address,
        ['free', 'basic', 'pro', 'business'][1 + zipf(i, 203, 4)] AS plan, DATE '2027-01-04' - zipf(i, 204, 4000)::INT AS opened_on""")
    s.table("requests", 6e6, requests)
    s.table("logs", 3e6, lambda n: f"""request_of({near(servers, n, .5, 220)}) AS request, {moment(222)} AS logged_at,
        '{homes[n][0]}-web' || pick(i, 223, 24) AS server, ['info', 'info', 'debug', 'warning', 'error'][1 + zipf(i, 224, 5)] AS severity,
        line_of(i, zipf(i, 225, {pages}), {near(homes, n, .6, 226)}) AS message""")
    s.table("signins", 2e6, signins)
    s.table("searches", 3e6, lambda n: f"""phrase(zipf(i, 240, {phrases})) AS phrase, {moment(241)} AS asked_at, ip_of({near(homes, n, .6, 242)}) AS client,
        zipf(zipf(i, 240, {phrases}), 244, 500)::INT AS hits, if(u(i, 245) < .45, 1 + zipf(i, 246, 20), NULL)::TINYINT AS clicked""")
    # make.py tells the judge that a table of this name is small enough to be at every site.
    s.files.append((f"data/{homes[0][0]}/routes/0000.parquet", """SELECT range AS network, capital(word(range // 8, 250)) || ' Telecom' AS carrier,
        ['US', 'IN', 'BR', 'DE', 'JP', 'GB', 'FR', 'NG', 'ID', 'MX', 'KR', 'AU'][1 + zipf(range // 8, 251, 12)] AS country FROM range(20000)"""))


LARGE = [
    ("large-pages", "SELECT url, count(*) AS n, sum(bytes) AS bytes, max(served_at) AS last_at FROM requests GROUP BY url"),
    ("large-distinct-lines", "SELECT message, count(*) AS n, min(logged_at) AS first_at FROM logs WHERE severity <> 'debug' GROUP BY message"),
    ("large-last-device", "SELECT email, count(*) AS n, arg_max(client, tried_at) AS client, arg_max(agent, tried_at) AS agent, max(tried_at) AS last_at\n"
     "FROM signins GROUP BY email"),
    ("large-visits", "SELECT agent, count(*) AS visits FROM (SELECT agent, served_at - lag(served_at) OVER (PARTITION BY client, agent ORDER BY served_at) AS gap\n"
     "FROM requests) WHERE gap IS NULL OR gap > INTERVAL 30 MINUTE GROUP BY agent", "SELECT client, agent, served_at FROM requests"),
    ("large-households", "SELECT address, count(*) AS n, string_agg(holder, '; ' ORDER BY holder) AS holders FROM accounts GROUP BY address HAVING n > 1",
     "SELECT address, holder FROM accounts"),
    ("large-warning-letters", "SELECT email, holder, address, count(*) AS failures FROM signins JOIN accounts USING (email) WHERE NOT passed GROUP BY ALL",
     "SELECT email, count(*) FROM signins WHERE NOT passed GROUP BY 1", "SELECT email, holder, address FROM accounts"),
    ("large-error-traces", "SELECT request, url, message FROM requests JOIN logs USING (request) WHERE status >= 400 AND severity IN ('warning', 'error')",
     "SELECT request, url FROM requests WHERE status >= 400", "SELECT request, message FROM logs WHERE severity IN ('warning', 'error')"),
    ("large-phrases", "SELECT phrase, count(DISTINCT client) AS askers, count(clicked) AS clicks FROM searches GROUP BY phrase",
     "SELECT phrase, client, count(clicked) FROM searches GROUP BY ALL"),
]


def medium(rng):
    served, logged, tried, asked = (hours(rng, column, 4) for column in ("served_at", "logged_at", "tried_at", "asked_at"))
    referrers = f"SELECT referrer, count(*) AS n FROM requests WHERE {served} AND referrer IS NOT NULL GROUP BY referrer"
    return [
        ("broken-links", f"SELECT url, count(*) AS n, min(referrer) AS example FROM requests WHERE {served} AND status = 404 GROUP BY url"),
        ("top-referrers", referrers + " ORDER BY n DESC, referrer LIMIT 1000", referrers),
        ("errors", f"SELECT logged_at, server, message FROM logs WHERE {logged} AND severity = 'error' ORDER BY logged_at, server, message"),
        ("latency", f"SELECT tenant, quantile_disc(millis, .95) AS p95 FROM requests WHERE {served} GROUP BY tenant", f"SELECT tenant, millis FROM requests WHERE {served}"),
        ("travellers", f"SELECT email, count(DISTINCT region) AS regions FROM signins WHERE {tried} GROUP BY email HAVING regions >= 2",
         f"SELECT DISTINCT email, region FROM signins WHERE {tried}"),
        ("unanswered", f"SELECT phrase, count(*) AS n FROM searches WHERE {asked} AND hits < 20 AND clicked IS NULL GROUP BY phrase"),
    ]


def small(rng):
    served, logged, tried = (hours(rng, column, rng.randrange(1, 12)) for column in ("served_at", "logged_at", "tried_at"))
    busy = f"SELECT tenant, sum(bytes) AS bytes FROM requests WHERE {served} GROUP BY tenant"
    needle = rng.choice(["timed out", "slow query", "rate limit", "KeyError", "signal 9"])
    return [
        ("statuses", f"SELECT date_trunc('hour', served_at) AS hour, status, count(*) AS n, avg(millis) AS millis FROM requests WHERE {served} GROUP BY ALL"),
        ("busiest", busy + " ORDER BY bytes DESC, tenant LIMIT 20", busy),
        ("countries", f"SELECT country, status, sum(bytes) AS bytes FROM requests JOIN routes USING (network) WHERE {served} GROUP BY ALL"),
        ("grep", f"SELECT server, count(*) AS n FROM logs WHERE {logged} AND message LIKE '%{needle}%' GROUP BY server"),
        ("browsers", f"SELECT agent, count(*) AS n FROM signins WHERE {tried} AND NOT passed GROUP BY agent"),
        ("plans", f"SELECT plan, year(opened_on) AS opened, count(*) AS n FROM accounts WHERE opened_on > DATE '2027-01-04' - {rng.randrange(30, 3000)} GROUP BY ALL"),
    ]
