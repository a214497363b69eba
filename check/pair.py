"""The end of a run with two sites. One is lost while jobs finish there, and the other must have every finished output."""

import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import modeller
from answers import job_of
from clients import Client

ANALYSTS = 12
CREW = [
    [Client.plain_job, Client.twins],
    [Client.plain_job, Client.chain],
    [Client.meddle, Client.replace_output],
    [Client.read_name],
    [Client.feed],
    [Client.read_feed, Client.heavy_job, Client.program_job],
    *modeller.CREW,
]


def lose_one(client, nemesis, renew_patience):
    lab, draw, sites = client.lab, client.draw, list(client.world.sites)
    nemesis.survey()
    votes = Counter(node.split("/")[0] for node in nemesis.voters)
    lost = draw.choice([*sites, *2 * [max(sites, key=votes.__getitem__)]])
    (other,) = set(sites) - {lost}
    spoilt, until = lab.spoilt(), lab.now() + 12

    def analyse(_):
        while lab.now() < until + 1:
            ask, request = client.salted("tolls") | {"stranded": True}, f"r{next(lab.serial)}"
            args = ["submit", *job_of(ask), "--request-id", request, "--name", request]
            for job in lab.call(lost, *args, ask=ask, request=request)["got"]:
                lab.call(lost, "wait", job["id"], "--timeout", "6s")

    with ThreadPoolExecutor(ANALYSTS) as pool:
        analysts = pool.map(analyse, range(ANALYSTS))
        time.sleep(until - 1 - lab.now())
        nemesis.inject(nemesis.make("cut site", None, lost))
        list(analysts)
    nemesis.inject(nemesis.make("wipe site", None, lost), last=True, spoilt=spoilt)
    renew_patience()
    history = lab.history()

    def fetch(job):
        client.insist(lambda: lab.get(other, job.id, "--unconfirmed", what="fetch"))

    with ThreadPoolExecutor(6) as pool:
        list(pool.map(fetch, [job for job in history.kept() if not history.is_doomed(job)]))
