# M104: A notice that waited at its site outlives the repeat that made it good, and holds every job on the table

Kind: broken promise
Status: fixed

## How it showed, and its cause

Seeds 6002, 9105 and 9107 of the recorded check, each with a long cut. A load failed or was killed at a site that was cut off, so its notices stayed in the site's outbox. The link came back,
and the command was repeated with success before the outbox had been emptied. The old notices were then recorded as a failure, and jobs waited for good. No answer was wrong.

A success ends only the failures that the ledger already has. A later one was made good only by the repeat's rows, and not even by those if the try had been killed before it knew its files,
if the repeat had skipped them all, or if the rows had been dropped. The outbox had the same fault by itself, since it sends a success before the notices of commands that never ended.

## The fix

Before a node records a success, it asks its site's nodes whether they keep other notices of the table. If they may, the success goes into the outbox too. A success in an outbox is recorded, kept until no live node of the site
has any other kind of notice for that table, and then recorded again. The rules for what it makes good are unchanged, so a later failure, or one in another folder, stays owed.

A refusal of files that the table has also makes earlier tries good. It is now given only after the site's notices are in the ledger, and the offer has been judged again.

## What it cost

Each load asks the nodes of its site one question, which takes 4 s if one of them has just been paused. A success that waited in an outbox is written twice, a quarter of a second apart. A refused load is judged twice.
The answer of `outbox.List` has a new form.

A notice whose every copy is on nodes that are down throughout the repeat still comes after it. The table is then held until the command is repeated once more, as the waiting job says.

## The test

`TestASuccessMakesGoodTheEarlierTriesWhoseNoticesItOvertook` and `TestARefusalOfLoadedFilesMakesGoodTheEarlierTriesWhoseNoticesItOvertook` in `internal/serve/service`, and
`TestASuccessIsRecordedAgainAfterAnotherNodesOlderLetter` in `internal/storage/outbox`. Each was seen to fail without the fix.

## Attempts to break it

An independent reader cut off a site of three real processes, and brought it back with one node paused. A try that was killed in the dark and repeated at once, and one that failed in the dark and
was repeated there, held no job afterwards, nor once `idle-load` had passed. A try that began after a patient success, and met a newer file, stayed owed. After a patient refusal it did not: see [M261](M261.md).
The outbox's test failed with the fix undone.
