# M3008: A waiting Postgres query rounds `price >= '0.251'` to 0.25, if the column was text with only NULLs until the awaited load

Kind: wrong answer
Status: open

## Who found it

The tester of the fixes to budgets and clients.

## How it showed

A table is declared, and nothing is loaded yet. A client sends `k >= $1` with the text `0.251`, and the query waits. The load brings a `DECIMAL(10, 2)` of 0.25, which the query counts. Sent again, it does not.
The same happens if the column has had only NULLs so far, and so is text until the late load. It showed in every run, and in a81cffc7 too.

## The promise

`price >= '0.251'` is compared exactly, or refused (docs/clients.md).

## The cause

`refuseRounding` (pgwire/literals.go) refuses only an error that has `api.ColumnsNotKnown`, which is the fix of [M2835](M2835.md). `lookUp` (service/catalog.go) has other words for a table without columns, so its error counts as the user's, and the job runs unchecked. A column of NULLs is described as text, for which no check is needed.

## The proposed fix

Refuse for both errors. To cover the column of NULLs too, mark the job, and check for rounding when it is bound again at its start.

## What has been done

The query on a table without a load is now refused, which the script demands. The column of NULLs is left. Refusing a column without a type was tried and did not help, since this one has the type that its file states.

Calling `refuseRounding` again after the job, in `runBesideCheck` and `askCluster`, made the script right in five of five runs, and the package's tests passed. It was not merged, since no time was left for the other suites or a tester.
