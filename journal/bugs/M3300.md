# M3300: Jobs wait for a broken load after its repeat has succeeded, if the ledger is slow

Kind: broken promise
Status: fixed

## Who found it

The recorded check, in seeds 18003, 18005 and 18014 ([how they were traced](../last-recorded-check.md)).

## How it showed

A `braid load` was killed or lost its connection, and its repeat exited with 0 and no note. Jobs then waited for "1 unsearched path" of that load for over 200 s, until the seed gave up. In 18014 no fault was in force.

## The cause

The broken try's notice reached the ledger just after the repeat had got its id, so the repeat could not pay for it. The answer to a success then tells the loader to run once more.
But a success that the ledger does not record within 3 s is kept at the site, and `AnnounceLoad` threw its whole answer away. In all three seeds the logs show the success's write being sent, and later the mark of a delayed notice.

## The fix

A kept success still asks for one more run, if its last try at the ledger found the need. Such an id is sound whether or not that write applied, since it only names a version that the table had before the second search.

## What it cost

In that case the command takes a second run, and exits with an error if the ledger is then out of reach, though its rows are in.

## What is left

If the ledger cannot even be read in those 3 s, or the broken try's notice comes later still, jobs wait until the loader's next run. Their status says so.

## The test

`TestALoaderIsToldToRunAgainThoughItsSuccessIsKeptForLater` in `internal/serve/service`, which failed without the fix. The seeds were not played again.
