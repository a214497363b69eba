# M2352: A job does not wait for a dark site's first load of a table, unless that site is declared

Kind: wrong answer
Status: a limit

## How it showed, and its cause

[The review of 571efa79](review-of-571efa79.md) listed it under L3.
Site c fails its first load of a table while it reaches no other site, and its error says that jobs will wait. A job elsewhere gives 1 of 11, with no warning. A job waits only for the unreachable sites that have had the table or are declared for it (`run/driver/owed.go`).

## Why no fix is possible

No message about the table has ever left site c. So the other sites' state is the same as when c is dark and will never load that table, and any rule must treat both alike.
To wait in both would stop every job on every undeclared table while any one site is dark, even a site that has none of their data. A whole night could then not outlive the loss of a site, which is an ordinary fault. That was not built.

What tells the two apart is a statement made beforehand that c feeds the table. That is `braid declare --sites`, and the control shows that it closes the gap.

## The test

`check/bugs/M2352_dark_sites_first_load_is_not_awaited.py` is expected to fail.
