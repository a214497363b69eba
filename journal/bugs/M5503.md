# M5503: Dropping a load that a dark site has confirmed says that there is no such load.

Kind: other promise
Status: fixed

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

A drop that finds nothing says "not found" only if every site that may have the rows has paused. Otherwise it is refused with the names of the others. The exit code is still 3, and the API's code is that of an invalid request.

## The test

`TestADropThatFindsNothingNamesTheSitesThatMayHaveIt` in run/publish, and
`check/bugs/M5503_drop_of_a_dark_sites_load_says_that_there_is_none.py`.
