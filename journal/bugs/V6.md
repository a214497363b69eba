# V6: A table with many seals cannot be dropped

Kind: other promise
Status: open

## How it showed, and its cause

The tester who reviewed the design found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Other promise: 38c and 19. 2 of 2 runs. The script took 158 s on four cores of a busy machine, and 242 s beside two other scripts.

With 7,600 seals of the longest names, `drop --table` exits with 5: "no node could answer for 5s: write to the ledger: etcdserver: request is too large". So a failure that is final is tried again, and is reported as an outage. By reading, usual names meet etcd's limit of 65,536 operations, as seven sites that seal hourly do in 13 months without retention.

Cause: `lose` in ledger/loss.go deletes each seal by its own operation of one write. `txn.commit` returns etcd's two errors for size without `ErrInvalid`, so the service calls them unavailable.
Fix: delete by prefix or range, or let the head say which seals have lapsed and have `Tidy` delete them, as amendments do for loads. Make those two errors final.
Elsewhere, by reading: `unsealEmptied` in ledger/attach.go. Retention does bound its deletions. Seals also slow down with their number: the first 4,000 took 51 s, and the next 4,000 took 74 s, with etcd on a whole core.

## What has been done

No fix has been tried yet. `check/bugs/V6_table_with_many_seals_cannot_be_dropped.py` still shows it with DuckDB 2.0.1, and is expected to fail.
