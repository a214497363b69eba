# A2: Jobs finish in silence without the rows of a site that is being drained, even after `--undo`

Kind: wrong answer
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

docs/sql.md says of a failed load "at a site that is being drained" that "a job that may read such a date gets a warning". The brief's second promise has no exception for it.
Site b has loaded one file of a day, and a drain begins. Its next load is refused, and is recorded nowhere. A job on that day exits with 0 and no warning. So does one after `drain --undo`, and a plain seal passes.
A draining site that has none of the day is not awaited either, again with no warning (H17 has that half too). A real drain lasts days while the site's logs keep coming, so each night's answers are short.
The causes are internal/run/load/load.go:220 ("a site that is leaving owes no rows") and `Excused` (internal/run/driver/late.go:371). Record the refusal as a failed load, and hold jobs until those bytes are loaded
somewhere or forgone, or the site is removed. Mark, or at least warn of, a draining site that lacks a date. Reproduced 3 of 3 times with A2_load_refused_at_a_draining_site_holds_nothing.py, and seen in seeds 6001, 6005, 6007, 6008, 6009, 6012 and 7001.

## The fix

A refusal at a draining site is a failed load like any other. It holds jobs until the same bytes are loaded at any site, or are forgone, or the site is removed. See [the account of owed loads](../owed-loads.md). A draining site that lacks a date is awaited too: see [H17](H17.md).

## What it cost

While a site is drained, its loaders must be pointed at another site, or jobs wait.

## The test

`TestASiteThatMayOnlyHealOpensNoOtherLoad` in `internal/ledger`, which used to demand that the refusal left no trace.

## Attempts to break it

See [the account of owed loads](../owed-loads.md#attempts-to-break-it).

Another independent reader drained a site to an heir on real processes. A refused load held the jobs on its day and none on an older one. The same bytes at the heir released them; the heir's own file of that name
did not, and nor did `--undo`, until the load was repeated. For an inherited file of the same name, see [M130](M130.md).
