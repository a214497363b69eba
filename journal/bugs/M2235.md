# M2235: The retry of a night's `INSERT OVERWRITE ... PARTITION` erases what a later night wrote to that partition

Kind: lost data
Status: fixed

## Who found it

The tester of the clients found it, while tracing M2229.

## How it showed

Each night overwrites its month's partition with the month to date. Night 1 fails, and night 2 succeeds. Night 1 is then repeated with `--retry`, as a scheduler does.
It replaces the partition, and night 2's confirmed rows are gone. It takes no fault, and showed every time. On a table without partitions, the same retry is refused.

## The promise

docs/scheduling.md says "A retry is refused if a later night has changed a table that the job reads or would replace". See also promises 19c, 19e and 19m.

## The cause

`refuseOutOfOrder` in `internal/serve/service/deferred.go` assumes that "A late insert or overwrite of partitions undoes nothing of a later night". That holds only if the two nights write different partitions.

## The proposed fix

Check when the job publishes, since only then are its partitions known: fail it if a statement that was first submitted later has changed one that it replaces. That can also fix M2220 and M2229.
The log's live segments would have to keep their statements' order through compactions, since a failed job holds no commits.

## The fix

It has the cause and the fix of [M2220](M2220.md).

## What it cost

See there.

## The test

`check/bugs/M2235_retried_overwrite_erases_a_later_nights_partition.py`, which shows the bug without the fix.
