#!/usr/bin/env python3
"""Writes a scenario that braid was not tuned on: a web host's night, or one exchange with drift or skew. Links set the time of each.

The seed draws the data, the links and the jobs' parameters. judge.py judges these like any other.
"""
import argparse
import itertools
import math
from pathlib import Path

import hosting
import make
import text

SLOWEST_MBPS = 0.5  # the least that a scenario may give a link
MOMENT = hosting.moment(50)


class Untuned(make.Scenario):
    def __init__(self, seed, scale, speed):
        super().__init__(seed, scale, speed)
        self.macros += text.MACROS

    def cluster(self, sites, mbps):
        """Each site is a name, its nodes and its share of the data. mbps(a, b) is the rate between the sites numbered a < b."""
        self.sites = [{"name": name, "nodes": nodes} for name, nodes, _ in sites]
        self.shares = [share for _, _, share in sites]
        self.mbps = {self.pair(a, b): mbps(a, b) for a, b in itertools.combinations(range(len(sites)), 2)}
        self.rtt_ms = {pair: self.rng.randrange(10, 300) for pair in self.mbps}

    def pair(self, a, b):
        return self.sites[a]["name"], self.sites[b]["name"]

    def about(self, mbps):
        return mbps * 1.4 ** self.rng.uniform(-1, 1)

    def rate(self, mbps):
        return max(SLOWEST_MBPS, round(mbps * self.speed, 2))

    def spans(self, rows):
        edges = [0, *(round(rows * self.scale * x / sum(self.shares)) for x in itertools.accumulate(self.shares))]
        return [(site["name"], lo, hi) for site, lo, hi in zip(self.sites, edges, edges[1:])]

    def change(self, at, pair, mbps, **how):
        self.event(at, link=list(pair), mbps=self.rate(mbps), **how)


def hosting_backlog(s):
    """A web host's 200 jobs, all waiting at time 0, with every link swinging fourfold and four node faults."""
    # The same rates on every seed, dealt out anew: drawn freely, they would move the night's length several times over.
    # Half are under 1 Mbps and the best has 8, so that links bind although text costs more CPU for each byte sent.
    rates = s.rng.sample([SLOWEST_MBPS * 16 ** (n / 20) ** 2 for n in range(21)], 21)
    s.cluster([("ashburn", 9, 27), ("frankfurt", 8, 24), ("singapore", 5, 18), ("saopaulo", 3, 12), ("seoul", 4, 9), ("nairobi", 2, 6), ("perth", 3, 4)],
              lambda a, b: rates.pop())
    hosting.tables(s)
    for name, query, *partials in hosting.LARGE:
        s.job(name, query, *partials)
    for draw, count in ((hosting.medium, 42), (hosting.small, 150)):
        for _ in range(count):
            kind, query, *partials = s.rng.choice(draw(s.rng))
            s.job(f"{draw.__name__}-{kind}-{len(s.jobs):03}", query, *partials)
    for pair, middle in s.mbps.items():
        period, phase = s.rng.uniform(150, 400), s.rng.uniform(0, 2 * math.pi)
        for at in range(s.rng.randrange(5, 35), 3600, 30):
            s.change(at, pair, middle * 2 ** math.sin(phase + 2 * math.pi * at / period))
    for at, fault, site in zip((20, 40, 60, 90), ("kill", "pause", "wipe", "kill"), s.rng.sample(s.sites[:5], 4)):
        s.event(at, **{fault: f"{site['name']}/{s.rng.randrange(site['nodes'])}", "for": "20s"})


def drift_one_way(s):
    """Four sites whose links are five times faster one way than the other. At 20 s each turns round. A window over UUIDs."""
    s.cluster([("oslo", 3, 3), ("lima", 2, 3), ("pune", 2, 2), ("accra", 1, 2)], lambda a, b: s.about(.7))
    for pair, slow in s.mbps.items():
        there = s.rng.sample(pair, 2)
        s.change(0, there, 5 * slow, one_way=True)
        s.change(20, there, slow, one_way=True)
        s.change(20, there[::-1], 5 * slow, one_way=True)
    s.table("plays", 8e6, lambda n: f"md5(pick(i, 1, {round(3e6 * s.scale)})::VARCHAR)::UUID AS listener, {MOMENT} AS played_at, zipf(i, 2, 50000)::INT AS track")
    s.job("next-track", "SELECT track, count(*) AS plays, count(*) FILTER (next < track) AS to_better_known FROM (SELECT track,\n"
          "lead(track) OVER (PARTITION BY listener ORDER BY played_at, track) AS next FROM plays) GROUP BY track", "FROM plays")


def drift_ring(s):
    """Eight sites in a ring, with only a trickle between the others. At 20 s the ring breaks twice, and two chords open. A rollup by URL and hour."""
    s.cluster([(f"pop{n}", 1, s.rng.uniform(1, 3)) for n in range(8)], lambda a, b: s.about(2.5) if b - a in (1, 7) else SLOWEST_MBPS)
    first = s.rng.randrange(8)
    for a, b, mbps in ((0, 1, SLOWEST_MBPS), (4, 5, SLOWEST_MBPS), (2, 6, 2.5), (3, 7, 2.5)):
        s.change(20, s.pair((first + a) % 8, (first + b) % 8), mbps)
    s.table("hits", 12e6, lambda n: f"""url_of(zipf(i, 1, {round(40e6 * s.scale)})) AS url, {MOMENT} AS served_at,
        (1 << zipf(i, 2, 12))::INT AS flags, -ln(1 - u(i, 3)) * 80 AS millis""")
    s.job("url-hours", "SELECT url, hour(served_at) AS hour, count(*) AS n, bit_or(flags) AS flags, sum(millis) AS millis FROM hits GROUP BY ALL")


def drift_fading(s):
    """Three sites. The best link fades to an eighth over 40 s, and the worst grows fourfold as slowly. A full join on e-mail addresses."""
    s.cluster([("leeds", 4, 1), ("quito", 2, 1), ("hanoi", 1, 1)], lambda a, b: s.about((8, 3, 1)[a + b - 1]))
    for at in range(5, 45, 5):
        for pair, factor in ((s.pair(0, 1), 1 / 8), (s.pair(1, 2), 4)):
            s.change(at, pair, s.mbps[pair] * factor ** (at / 40))
    people = round(2.5e6 * s.scale)
    s.table("billed", 2.5e6, lambda n: "email_of(i) AS email, address_of(i) AS address")
    # The same people in another order, so that a pair seldom lies at one site. One in fifty has moved, and one in fifty is a stranger.
    person = f"(i * 1000003 % {people})"
    s.table("mailed", 2.5e6, lambda n: f"email_of(if(u(i, 1) < .02, {people} + i, {person})) AS email, address_of(if(u(i, 2) < .02, -i, {person})) AS address")
    s.job("reconcile", "SELECT email, b.address AS billed_to, m.address AS mailed_to FROM billed b FULL JOIN mailed m USING (email)\n"
          "WHERE b.address IS DISTINCT FROM m.address", "FROM billed", "FROM mailed")


def skew_star(s):
    """A hub with no data and one node, and five spokes, of which one has 55% of the rows. The three slowest pages of each client."""
    s.cluster([("hub", 1, 0), ("mine", 2, 55), ("port", 3, 20), ("mill", 2, 12), ("farm", 1, 8), ("yard", 1, 5)],
              lambda a, b: s.about(2.5) if a == 0 else SLOWEST_MBPS)
    s.table("loads", 6e6, lambda n: f"""ip_of(floor({round(1.7e6 * s.scale)} * pow(u(i, 1), 3))) AS client, url_of(zipf(i, 2, 100000)) AS url,
        (2 + zipf(i, 3, 30000))::INT AS millis""")
    s.job("slowest-three", "SELECT client, url, millis FROM loads QUALIFY row_number() OVER (PARTITION BY client ORDER BY millis DESC, url) <= 3")


def skew_oceans(s):
    """Two continents of three and two sites, with slow links between them. A join on phrases, five of which have 40% of the larger side."""
    s.cluster([("lyon", 2, 30), ("graz", 1, 10), ("turku", 1, 5), ("davao", 3, 35), ("cebu", 2, 20)],
              lambda a, b: s.about(20) if (a < 3) == (b < 3) else s.about(.7))
    phrases = round(1e6 * s.scale)
    s.table("searches", 6e6, lambda n: f"phrase(if(u(i, 1) < .4, zipf(i, 2, 5), pick(i, 2, {phrases}))) AS phrase, {MOMENT} AS asked_at, ip_of(zipf(i, 3, 1000000)) AS client")
    s.table("bids", 1e6, lambda n: f"phrase(i * 1000003 % {phrases}) AS phrase, domain_of(zipf(i, 4, 4000)) AS buyer, money(i, 5) AS price, clock(u(i, 6)) AS opens_at")
    s.job("billing", "SELECT buyer, count(*) AS shown, sum(price) AS owed, max(client) AS client FROM searches JOIN bids USING (phrase)\n"
          "WHERE asked_at BETWEEN opens_at AND opens_at + INTERVAL 6 HOUR GROUP BY buyer", "FROM searches", "FROM bids")


def skew_uplinks(s):
    """Nine sites, each behind one uplink, and the site with most data behind a middling one. Exact quantiles of groups of Zipfian size."""
    uplinks = [5, 2, 8, 2, 16, 4, 2, 6, 3]
    s.cluster([(f"grid{n}", 1 + n % 2, 1 / (n + 2)) for n in range(9)], lambda a, b: s.about(8))
    for site, mbps in zip(s.sites, uplinks):
        site["uplink_mbps"] = s.rate(s.about(mbps))
    feeder = "zipf(i, 1, 20000)"
    s.table("meters", 8e6, lambda n: f"""capital(spell({feeder} // 10)) AS town, ({feeder} % 10)::TINYINT AS feeder, (230 + 9 * (u(i, 2) - u(i, 3)))::FLOAT AS volts,
        serial(pick(i, 4, {round(4e6 * s.scale)})) AS meter""")
    s.job("voltages", "SELECT town, feeder, quantile_disc(volts, [.01, .5, .99]) AS volts, count(DISTINCT meter) AS meters FROM meters GROUP BY ALL", "FROM meters")


SCENARIOS = {f.__name__.replace("_", "-"): f
             for f in (hosting_backlog, drift_one_way, drift_ring, drift_fading, skew_star, skew_oceans, skew_uplinks)}

if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("name", choices=SCENARIOS)
    parser.add_argument("dir", type=Path)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--scale", type=float, default=1, help="multiplies the rows")
    parser.add_argument("--speed", type=float, default=1, help="multiplies the link rates")
    args = parser.parse_args()
    scenario = Untuned(args.seed, args.scale, args.speed)
    SCENARIOS[args.name](scenario)
    scenario.write(args.dir)
