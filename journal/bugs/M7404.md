# M7404: Retiring a table's only declared site ends its need for seals, in silence.

Kind: wrong answer
Status: fixed

## Who found it

The tester of the operator's tools, at 51d84192.

## How it showed

Wrong answer. Plain use: a site moves, so it is drained to an heir and removed. Promise 24: "A job then waits for every site's seal of each partition that its filter names" (docs/waiting.md). The manual says that jobs "wait for the site that took its rows from the first date that this loads for itself" (docs/maintenance.md).

A table is declared with `--sites c --seal-by day`, and a job on a half-loaded day waits for the seal. After `braid drain c --to b && braid remove c`, the loaders go on at b. A job on a day of which b has loaded half now finishes with that half, and no warning. Neither the drain, the removal nor the load says that the declaration has gone. It repeated 2 times in 2.

If another site was declared too, the heir's load is refused with "declare b too", so the operator learns of it.

## The cause

`forgetSite` in `internal/ledger/leave.go` takes the site out of `Sites`, and clears `SealBy` if none is left. The table is then open to every site, under the default rules.

## The fix

The heir that holds the rows of the last declared site takes its place in the declaration, and gets its seals. So old days need nothing, and new ones wait for the heir's seal.
Without an heir the table goes on needing seals, and refuses loads with the command that declares it again. That refusal is the cost.

## The test

`TestATableStillNeedsSealsOnceItsLastSiteHasBeenRemoved` in ledger, and
`check/bugs/M7404_retiring_the_only_declared_site_ends_the_need_for_seals.py`.
