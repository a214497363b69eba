# M5010: `braid attach` accepts a folder that the site has just loaded, and its rows count twice.

Kind: wrong answer
Status: fixed

## Who found it

The tester of loading, at a97ca6ca.

## How it showed

Wrong answer. Plain use, at a site with 20 or more loads a minute. "Each row counts once" (docs/guarantees.md), and "No file is doubled or skipped on a guess" (check/promises.md, 17a).

After 25 small loads, the site loads a folder of 100 rows, and at once attaches that same folder. The attach exits with 0, and every later job counts 200 rows. Nothing warns, also once the load has been published.
If `braid loads` has published the load first, the attach is refused with "its rows would count twice". The window is the minute for which a busy site keeps its loads.
It repeated 3 times in 3.

## The cause

`refuseLoaded` in internal/run/attach/list.go compares the folder with the ledger's table, which lacks the site's tail. `FindTwins` looks neither at its own site nor at attached files.

## The fix

A first listing commits only against the whole table, so it pauses every site in reach, and is compared with all their loads. The site also publishes its own tail before the folder's paths are compared.
A site that was out of reach, or a later listing, is judged afterwards (M7052). The cost is one pause, of a second or so, for each attach to a table that sites also load.

## The test

`TestAnAttachSeesUnpublishedLoads` in run/publish, and
`check/bugs/M5010_attach_counts_a_folder_twice_if_its_load_is_unpublished.py`.
