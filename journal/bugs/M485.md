# M485: A statement on a schema never ends while others keep sending statements

Kind: crash or hang
Status: fixed

## How it showed, and its cause

A tester found it on real processes, attacking [M335](M335.md), whose fix caused it. A client that was 150 ms away got no answer to `CREATE SCHEMA` while six others kept replacing views in another schema.
Any statement turned it back, and the client sent it again without limit.

## The fix

Only `DROP SCHEMA ... CASCADE` follows the statements on what is in a schema, and only in its own. A request that is turned back again and again counts against the client's patience.

## What it cost

A command can give up, with exit code 5, if others change its very subject without a pause.

## The test

`TestAStatementFollowsOnlyWhatItCouldUndo` in `internal/serve/service`, which failed without the fix. The tester's script then passed.

## Attempts to break it

An independent tester delivered, on real nodes, the late copies of seven statements whose clients had been killed. None removed a later table, view, macro or schema, also where the schema was spelt otherwise, and none made a view in a schema that had been made again. A late cascade did drop a view that it was meant for, though a view in another schema had come to read that meanwhile.
From 150 ms away, `DROP SCHEMA ... CASCADE` took a second while six clients kept replacing views in another schema.
