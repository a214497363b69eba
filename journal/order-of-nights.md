# The order of nights that have ended

The tester of the core found that the checks between nights saw too little: one user's jobs, the newest statement, accepted jobs, and the dates that a loaded table has now.
The options were weighed by reasoning, and only the chosen ones were built. Nothing was timed.

## A refused night ([M7305](bugs/M7305.md))

| Option | Why not, or why |
|---|---|
| Record a failed job under the request's own id | Our first plan. The repeat's staging table is then a later job than the `MERGE` that reads it, and each would wait for the other. |
| Record every refused statement | A late `CREATE OR REPLACE` or `INSERT OVERWRITE` of a refused night is sound, and would be refused as overtaken. |
| Record one that reads its own table, under another id | Chosen. The repeat is a new job, and takes the refusal's turn among the nights and in the table's write sets. |

## Which run a name means ([M7303](bugs/M7303.md))

To look up the last earlier job at the binding needs no read at submission. But nothing holds that output meanwhile, so three queued nights would fail after a minute.
So the name is fixed at submission. A job without an output is not fixed, since a table of the folder may be about to take its name.

## Which later write refuses a retry ([M7309](bugs/M7309.md))

The finder proposed any write to a table that the job reads. That would refuse the usual repair, which is to correct a lookup table and retry. So only a later night counts, whoever ran it.

## A date whose rows come late ([M7307](bugs/M7307.md))

| Option | Why not, or why |
|---|---|
| Count the dates that sites still owe | It fails a night for a holiday, and forbids making up a late night out of order. |
| Look at every date since the total began | It plans 32 runs each night, and raises again the gaps that `--any-dates` has waived. |
| Look at the dates that have come since the previous date's run | Chosen. Each date is looked at once. |

## A round too many

The first version asked the leader about every name that a deferred job reads, and the test that counts a chain's rounds failed. It now asks only if the nearest voter knows a job of that name.
