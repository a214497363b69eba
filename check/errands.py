"""A client of small jobs, which braid begins beside the write that submits them and may reduce at two sites."""

import time
from typing import Any

from answers import SMALL, job_of


def run(client: Any) -> None:
    """Some are cancelled and retried while that write may still be on its way to other sites."""
    job = client.submit(client.salted(client.draw.choice(list(SMALL))), placement="priced")
    if job and client.draw.random() < 0.2:
        client.lab.call(client.site(), "cancel", job["id"])
        client.ask("retry", job["id"])
    client.collect(job)


def walk_away(client: Any) -> None:
    """Kills a submission and never repeats it. If it made a job, that must end. If not, no file of it may stay."""
    ask, request = client.salted(client.draw.choice(list(SMALL))), f"r{next(client.lab.serial)}"
    args = ["submit", *job_of(ask), "--request-id", request, "--name", request]
    client.lab.call(client.site(), *args, kill_after=client.draw.uniform(0.1, 0.7), ask=ask, request=request)
    time.sleep(1)


CREW = [[run, run, run, walk_away]]
