"""A folder of jobs, night after night. Its readers reach `nightly_rollup` by every way that SQL has, and must each have
tonight's rows. The jobs are not followed: only the folder's exit code and the rows under each name are judged."""

from history import PATIENCE, UNFOLLOWED, night_failed

STEPS = 4  # The rollup ends a chain, so that nothing but its readers' need puts it before them.
DEFINITIONS = [
    "CREATE VIEW latest AS FROM nightly_rollup",
    "CREATE MACRO tonight() AS (SELECT night FROM nightly_rollup)",
    "CREATE MACRO totals() AS TABLE FROM latest",
    "CREATE SCHEMA mart",
    "CREATE TABLE mart.one AS SELECT 1 AS one",
    "CREATE VIEW mart.latest AS FROM public.nightly_rollup",
]
READERS = {
    "by_name": "FROM nightly_rollup",
    "by_view": "FROM latest",
    "by_macro": "SELECT tonight() AS night, count(*) AS n FROM trips",
    "by_table_macro": "FROM totals()",
    "by_schema": "FROM mart.latest",
    "beside_schema": "SELECT night, n FROM nightly_rollup, mart.one",
}


def folder(client):
    return client.world.folder / "night"


def write(client, jobs):
    folder(client).mkdir(exist_ok=True)
    for name, sql in jobs.items():
        (folder(client) / f"{name}.sql").write_text(UNFOLLOWED + sql)


def submit(client, *args):
    args = ["submit", *args, "--wait", "--request-id", f"night-{next(client.lab.serial)}"]
    return client.insist(
        lambda: client.lab.call(client.site(), *args, kill_after=PATIENCE, what="night"),
        lambda reply: reply["exit"] == 0 or night_failed(reply),
    )


def prepare(client):
    write(client, {"step0": "SELECT $night AS night, count(*) AS n FROM trips", "nightly_rollup": f"FROM step{STEPS}"})
    write(client, {f"step{n + 1}": f"FROM step{n}" for n in range(STEPS)})
    submit(client, folder(client), "--param", "night=0")
    for statement in DEFINITIONS:
        submit(client, UNFOLLOWED + statement)
    write(client, READERS)


def night(client):
    number = next(client.lab.serial)
    if submit(client, folder(client), "--param", f"night={number}")["exit"] == 0:
        for name in READERS:
            client.insist(lambda name=name: client.lab.show(client.site(), name, {"query": "night", "salt": number}))


def drop(client):
    submit(client, UNFOLLOWED + "DROP TABLE mart.one")
