# M7357: A temporary table at one site drops the user's temporary tables at another, and a DELETE then empties a shared table.

Kind: lost data
Status: fixed

## Who found it

The tester of the clients, at 51d84192.

## How it showed

Lost data. Plain use, where two sites' nodes have the same `--address` and differ in `--wide-address`. deploy/kubernetes.yaml gives every site's first node `braid-0.braid.NAMESPACE.svc:7400`, and private networks often overlap.
Promise 73: a finished statement is never lost.

A session at site a has a temporary table `parcels`, beside the shared `public.parcels`. The same user makes any temporary table at site b. The first session's temporary tables are gone, with no notice.
Its `DELETE FROM parcels` then succeeds, and the shared table loses all its 3 rows. A query would read the shared table likewise. If both sessions are at site a, all is well.

## The cause

`temporaryPrefix` in `internal/serve/pgwire/temporary.go` names a node's temporary schemas by a hash of its address, which is unique only in its site. `create` drops each of the user's schemas with that prefix that this node has no connection for.

## The fix

Temporary schemas are named by their node's name. A node also refuses the SQL of a connection whose temporary schema has gone, so that no name falls through to a shared table.

## What it cost

No node clears away a schema that a killed node of an earlier release has left. `DROP SCHEMA ... CASCADE` does.

## The test

`check/bugs/M7357_temporary_table_at_one_site_drops_those_at_another.py`.
