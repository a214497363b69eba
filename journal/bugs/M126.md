# M126: A job waits for minutes while its site records other tables' notices one at a time

Kind: crash or hang
Status: fixed

## How it showed, and its cause

Found in an attempt to break [C7](C7.md). A site 240 ms from the others loaded a thousand tables on a busy machine. Many of its loaders' notices were too slow for the ledger, and so were kept on its disk ([B3](B3.md)).
The node then delivered them one after another, at about one a second. Six minutes later it still had 589, and a job whose table had one of them could not publish for eight minutes. A night of being cut off leaves such a backlog too.

## The fix

Up to 32 tables' notices are delivered side by side. Those of one table keep their order, since a success makes good only what is recorded before it (`outbox/outbox.go`).

## What it cost

More writes at once when a site comes back. A job still waits for its own table's notices in turn.

## The test

`TestOneTablesLettersDoNotWaitForAnothers`, in `internal/storage/outbox`, which was seen to fail without the fix.

## Attempts to break it

An independent reader read the change, and made no backlog. A table's letters keep their order, and its name is compared without regard to case, as the ledger does.
