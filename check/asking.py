"""Slows every link under lone rollups of wide extremes. Only then do sites ask which values can win before they send
them, so the busy rounds never reach that. A fault falls as soon as one site has given its verdict."""

import time

SLOW_MBPS = 1.5
BLOWS = ["kill node", "pause node", "kill site", "cut link", "cut one way", "kill all"]


def has_verdict(lab, job):
    task = f"msg=task op=judge owner={job['attempt']}".encode()
    return any(task in log.read_bytes() for log in lab.root.glob("logs/*/*.log"))


def strike_verdicts(client, nemesis, renew_patience):
    lab, draw = client.lab, client.draw
    links = {", ".join(pair): link["mbps"] for pair, link in lab.world.links.items() if {*pair} <= {*lab.world.sites}}
    for pair in links:
        lab.command("event", f"link: [{pair}], mbps: {SLOW_MBPS}")
    for kind in draw.sample(BLOWS, 3):
        renew_patience()
        if not (job := client.submit(client.salted("parcels' extremes"), placement="priced")):
            continue
        began = lab.now()
        while not has_verdict(lab, job) and lab.now() < began + 8:
            time.sleep(0.2)
        time.sleep(draw.uniform(0, 1))
        nemesis.inject(nemesis.make(kind, draw.choice([2, 6])))  # After four seconds a site is dark, and groups move.
        ends = lab.now() + 6
        client.collect(job)
        time.sleep(max(0, ends - lab.now()))
    for pair, mbps in links.items():
        lab.command("event", f"link: [{pair}], mbps: {mbps}")
