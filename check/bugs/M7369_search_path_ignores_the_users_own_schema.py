"""A setting that braid would have to ignore is refused (docs/clients.md).

Postgres's usual search path is "$user", public. Braid accepts it and passes over "$user", so a DELETE that is meant for the user's own copy empties the shared table.
The control names the schema.
"""
from client_sessions import *


def left_after(table, path):
    run(f"CREATE TABLE public.{table} AS SELECT range AS id FROM range(3)", f"CREATE TABLE admin.{table} AS FROM public.{table}")
    with contextlib.suppress(psycopg.Error):
        run(f"SET search_path TO {path}", f"DELETE FROM {table}")
    return run(f"SELECT count(*) FROM public.{table}")[0][0]


with serving("a/1"):
    assert run("CREATE SCHEMA admin", "SELECT current_user") == [("admin",)]
    assert left_after("control", "admin, public") == 3
    left = left_after("parcels", '"$user", public')
verdict(left == 3, f"the user's own schema comes first on the path, and the shared table has {left} of its 3 rows")
