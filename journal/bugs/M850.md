# M850: An heir's correction ends the wait for that declared site's first load

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A tester of the fixes found it on real processes. It came with [M672](M672.md). After the correction of an inherited day, the later inherited days counted as the heir's, so a job finished without the first rows of a site that was declared and late.

## The fix

That excuse does not apply to a site that is declared for the table (`BetweenCorrections` in `ledger/inherited.go`).

## What it cost

A declared heir owes the inherited days after its correction, as it did before M672. The job's status names the seal to run.

## The test

`TestACorrectionExcusesNoHeirThatIsDeclaredOrReplacesItsOwnFirstDay` in `internal/ledger`. It failed without the fix. The tester's script then passed.

## Attempts to break it

Another tester read the change and ran the first tester's script again, which passed. No new case was run.
