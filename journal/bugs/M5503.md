# M5503: Dropping a load that a dark site has confirmed says that there is no such load.

Kind: other promise
Status: open

## Who found it

The tester who checked a record of clients' requests, at a97ca6ca.

## How it showed

Other promise, and a small one. One ordinary fault: a site is cut off. "Other drops go on, and warn that they miss that site's newest loads" (docs/reloading.md). Promise 47.

`braid drop --table t --load ID` at another site exits with 3 and says "not found; `braid loads t` lists what it has". It does not say that a site could not be asked.
So an administrator has reason to think that the bad load never came in. When the site returns, its rows are in every answer: the sum was 501 and not 1.
The refusal should name the site that is out of reach. The script repeated it 2 times in 2, and the random load met it too.

## The cause

The cause (read in the code): `DropAsOf` in internal/ledger/tabledb/drop.go gives `ErrNotFound` without the sites that did not pause.

## The fix

None yet. The finder proposed this. Every answer of a drop, also a refusal, names those sites.

## The test

`check/bugs/M5503_drop_of_a_dark_sites_load_says_that_there_is_none.py`.
