# W1: ADBC and ConnectorX read garbage when an attached column widens

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The tester of the clients found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Wrong answer; plain use. Promises 29, 39a and 74.

An attached folder gains a file with the first fraction in `kg`. The next query through ADBC gives 4621819117588971520 for 10, with no error. Polars over ConnectorX gave the same (once). The query after that is right. It should be right, or fail. It is no race: the description always comes from the last listing, and the job lists again.

Cause: these drivers have a query described, and then read `COPY (query)` in binary, which carries no types. `checkColumns` in pgwire/statement.go guards only prepared statements, and `parseCopy` never calls it. Fix: before a binary `COPY` sends a row, compare the run's types with the session's last description of that query, or else with one made just before the run. By reading, a load or a `CREATE OR REPLACE` between the two messages does the same, as does a promoted Iceberg or Delta column.

## The fix

A binary `COPY` compares its run's columns with the session's last description of that query, by the rule for prepared statements. If there is none, it compares them with a description made just before the run.
A client that describes on one connection and copies on another is still unguarded between its own description and that one.

## What it cost

One description for a binary `COPY` that had none. The first query after a change fails, and its repeat is right.

## The test

`check/bugs/W1_arrow_drivers_misread_a_changed_column.py`, which shows the bug without the fix. `TestAValueCrossesTheWireWholeOrTheStatementFails` has more forms.
