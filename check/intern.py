"""Two more users, all of whose jobs are mistakes. The other clients' jobs must not suffer."""

import time

from answers import BAD, job_of
from probe import paused_below

USER = "intern"  # Whose hogs are cancelled.
OTHER = "trainee"  # Whose jobs must end by themselves.
HOGS = 6  # As many as the largest site has slots.


def submit(client, user, query, *flags):
    priority = client.draw.choice([-1, 0, 0])
    return client.submit(client.salted(query) | {"user": user}, *flags, "--priority", priority)


def run_away(client):
    """A job that only its limit ends."""
    query = client.draw.choice([query for query, bad in BAD.items() if bad.limit])
    client.collect(submit(client, OTHER, query, *BAD[query].limit))


def kill_the_planner(client):
    """It is submitted once: planning it again after each lost answer would only heat the machine."""
    ask, request = {"query": "planner killer", "user": OTHER}, f"r{next(client.lab.serial)}"
    args = ["submit", *job_of(ask), "--request-id", request, "--name", request]
    for job in client.lab.call(client.site(), *args, kill_after=60, user=OTHER, ask=ask, request=request)["got"]:
        client.collect(job)
    time.sleep(10)


def hog(client):
    """Fills the slots with mappers that never end. They are cancelled together, but only once a good job has finished."""
    lab = client.lab
    hogs = [job for job in (submit(client, USER, "sleeping mapper") for _ in range(HOGS)) if job]
    for job in hogs:
        client.await_pin(job)
    time.sleep(2)
    client.collect(client.submit(client.salted("rollup") | {"beside hogs": True}))
    lab.record("hogs", lab.now(), paused=paused_below(lab.pids(lab.world.nodes()).values(), "sleep"))
    lab.call(client.site(), "cancel", "--user", USER, user="analyst", forbidden="analyst")
    (folder := client.world.folder / "nights" / str(next(lab.serial))).mkdir(parents=True)
    for name in (names := [job["name"] for job in hogs[::2]]):
        (folder / f"{name}.sql").write_text("SELECT 1")
    if names:
        client.ask("cancel", folder, user=USER, what="cancel many", owner=USER, names=names)
    for job in hogs:
        client.ask("status", job["id"])
    flags, user = client.draw.choice([(["--all"], USER), (["--user", USER], None)])
    client.ask("cancel", *flags, user=user, what="cancel many", owner=USER, names=None)
    for job in hogs:
        client.ask("status", job["id"])


CREW = [[run_away], [hog, hog, kill_the_planner]]
