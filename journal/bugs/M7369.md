# M7369: `"$user"` in a search path is accepted and ignored, so statements reach the shared table.

Kind: other promise
Status: open

## Who found it

The tester of the clients, at 51d84192.

## How it showed

Other promise. Plain use, but rare. "A setting that braid would have to ignore is refused" (docs/clients.md).

A user has a schema of their own name, with a copy of `parcels`. `SET search_path TO "$user", public` succeeds. Queries then read `public.parcels`, and `DELETE FROM parcels` empties it. In Postgres, `"$user"` means the user's schema.

## The cause

`searchPath` in `internal/serve/pgwire/settings.go` takes `$user` for a schema's name, and one that does not exist is passed over.

## The fix

None yet. The finder proposed this. Put the session's user in its place.

## The test

`check/bugs/M7369_search_path_ignores_the_users_own_schema.py`.
