# M344: A declared site that has never loaded is not awaited for a date that is ahead of UTC

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A tester of the core found it. A table was declared for two sites, and one loaded its local today, which was tomorrow in UTC. A job on that day finished without the other.
A site without a history owes the newest period that the job needs, and only periods that had begun in UTC counted.

## The fix

If the job needs none of those, the site owes the first that is to come (`Calendar.firstNightOf`).

## What it cost

Nothing.

## The test

`TestADeclaredSiteOwesItsFirstNightBeforeThatHasBegunInUTC` in `internal/decide/await`. It was seen to fail without the fix.

## Attempts to break it

On real nodes, an independent tester gave one of two declared sites only tomorrow. Jobs with `=`, `>=`, `> current_date` and no filter all waited for the other, and the two that were tried again ran once it had loaded.
With today and earlier days at the first site too, jobs on tomorrow still waited, and those on today and yesterday ran once the other had today.
