# C13: A table of many loads cannot be dropped, and a site that has loaded often cannot be removed

Kind: broken promise
Status: open

## How it showed, and its cause

As reported at 99beb76.

`drop --help`, and docs/operators.md on `remove --force`. Both rewrite all the records of the loads that they drop in one transaction, and etcd takes 8 MiB. After two months of hourly loads of 60 columns at one site, both fail with "request is too large". At the documented 110 bytes a column, that is about 2,500 loads of 30 columns: two weeks of hourly loads at seven sites. The only way out is to drop by partition or load, and the error does not say so. By reading, `--replace` of such a table, `Detach` and `ReleaseReplaced` have the same limit. So has retention from some 400 columns, and its error stops the expiry of all later tables.

Cause: ledger/drop.go:87 and :197, against ledger/voter/child.go:40. Fix: record a drop in the table's head and apply it to the loads in batches, or keep `Until` in a small key of its own.

Evidence: reproduced 2 of 2 times with bug_C13_test.go, on a real member.
