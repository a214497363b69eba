# M2352: A job does not wait for a dark site's first load of a table, unless that site is declared

Kind: wrong answer
Status: open

## How it showed, and its cause

[The review of 571efa79](review-of-571efa79.md) listed it under L3.
Site c fails its first load of a table while it reaches no other site, and its error says that jobs will wait. A job elsewhere gives 1 of 11, with no warning. A job waits only for the unreachable sites that have had the table or are declared for it (`run/driver/owed.go`).

## What has been done

No fix has been tried yet. The other sites cannot tell c from a dark site that has no load. So the only fix is that jobs on a table without declared sites wait for every dark site, which costs availability.

## The test

`check/bugs/M2352_dark_sites_first_load_is_not_awaited.py` is expected to fail.
