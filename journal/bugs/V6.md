# V6: A table with many seals cannot be dropped

Kind: other promise
Status: fixed

## How it showed, and its cause

The tester who reviewed the design found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Other promise: 38c and 19. 2 of 2 runs. The script took 158 s on four cores of a busy machine, and 242 s beside two other scripts.

With 7,600 seals of the longest names, `drop --table` exits with 5: "no node could answer for 5s: write to the ledger: etcdserver: request is too large". So a failure that is final is tried again, and is reported as an outage. By reading, usual names meet etcd's limit of 65,536 operations, as seven sites that seal hourly do in 13 months without retention.

Cause: `lose` in ledger/loss.go deletes each seal by its own operation of one write. `txn.commit` returns etcd's two errors for size without `ErrInvalid`, so the service calls them unavailable.
Fix: delete by prefix or range, or let the head say which seals have lapsed and have `Tidy` delete them, as amendments do for loads. Make those two errors final.
Elsewhere, by reading: `unsealEmptied` in ledger/attach.go. Retention does bound its deletions. Seals also slow down with their number: the first 4,000 took 51 s, and the next 4,000 took 74 s, with etcd on a whole core.

## The fix

Seals that are neighbours in the ledger go by one operation on their range (`unseal` in `ledger/seal.go`). So a drop of a table, a site or a leading partition column takes one, whatever their number.
That serves drops, reverts, detaching, listings and a site's removal. The write guards the table's version, so no new seal can lie in the range.

Both limits are now in `ledger/kv`. A read or a write that passes one gives `ErrTooLarge`, which clients get as a refusal that says to do it in parts.
A write is measured before it is sent: on a slow link it would time out before a voter could refuse it, and beyond 16 MiB gRPC's refusal looked like an outage.

Every loop of the ledger that adds to a write was then read. Retention, `Tidy`, a site's removal, moves, slices and a table's log each take a bounded batch. The others grow with one request's own size, or with a table's open loads.
Two can still grow with a table: a drop by a label that is not the first column of `--seal-by`, if it takes more than 65,000 scattered seals, and a drop whose amendments (`ledger/amend.go`) pass 8 MiB when compressed.
Each is refused at once, with nothing changed, and can be done a site or a date at a time. Neither was played.

## What it cost

After a drop of two or more neighbouring seals, each node lists the table's keys once, where it had done so only from 17 records on.

## The test

The three tests of `internal/ledger/limits_test.go`, and the tester's script.
