# M2844: A load that fails while the ledger is out of reach can be recorded in one rack only, and jobs finish without its rows if that rack loses power

Kind: wrong answer
Status: fixed

## Who found it

The tester of the operator's tools found it on real processes at a81cffc7.

## How it showed

Site a had seven nodes with `--rack`, in racks of three and four. While the other sites were down, a load through a/1 failed. All seven nodes were up and in reach of each other, and the loader said that jobs would wait. The small rack then lost power, and the other sites came back. A job finished with a sum of 1 where the files make 101, with exit code 0 and no warning. It could read the earlier rows because those have a copy in each rack.
The control is the same load through a node of the other rack, which did hold jobs. The script showed it in every run.

## The promise

A job is never finished while a site's data is missing, and a failed load holds every job that may read its partitions (docs/waiting.md). `braid help join` says that a rack is shared by machines that can fail together, and that a file's copies avoid sharing one. This is not the limit M620 or M628: the rack was not cut off when the load failed, the record could have been copied out of it, and the loader gave no such caution.

## The cause

`copyOut` in `internal/storage/outbox/outbox.go` takes its own node and then the first of `mesh.Live()`, without regard to racks. Nodes with neighbouring names usually share a rack. `askNodes` stops counting a node as silent once it has been away for 30 s, however many are away, so the site then says that it keeps no notice.

## The fix

A notice goes to nodes of other racks first (`nextKeepers`). If all of its nodes are down even so, the pointers of [M2847](M2847.md) hold jobs.

## What it cost

Nothing.

## The test

`TestANoticeGoesToOtherRacksFirst` in `storage/outbox`, and the script of this id in `check/bugs`, which failed without the fix.
