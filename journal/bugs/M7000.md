# M7000: A backup that lacks an unreachable site's newest loads only warns, and a restore then forgets them.

Kind: lost data
Status: fixed

## Who found it

The review of the known limits, which listed it as N704.

## How it showed

By reading. A backup goes on without a site that does not answer. Once that site has published and trimmed the loads that it had, a restore of that backup loses them, and jobs finish without them.

## The cause

The site kept no record of a load for more than a minute after it was published.

## The fix

Each commit leaves a receipt in the site's log. After a restore the site keeps the loads that continue the restored table, and owes the files of all others ([the design](../logs-and-restores.md)).
So the backup still lacks those loads, but no job finishes without them. The command's exit code stays 0, since such a backup is as sound as any other: each lacks what came later.

It costs one more record in each commit's write. After a restore, jobs wait until the site's later files have been loaded again, or forgone.

## The test

`TestEveryConfirmedLoadIsPublishedInATailDroppedOrOwed` in internal/ledger.
