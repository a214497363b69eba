# M3244: A Postgres query with a typed fraction is refused while its input waits, and the error's remedy does not work

Kind: broken promise
Status: fixed

## Who found it

The tester of the clients.

## How it showed

A night's folder has a `CREATE TABLE` and a job `report` that reads it, and waits for a seal. Meanwhile psycopg sends `FROM report WHERE price >= %s` with `Decimal("0.251")`.
It is refused with "send it again once its input has come, or give that value a type", though the value has a type. So are `'0.251'::numeric(10, 3)` and `'0.26'::text`.
a81cffc7 waits, and answers all three rightly. It showed in every run. By reading, a declared table without a load does the same, and so does a dbt model with `version = '1.2'`.

## The promise

A query waits for a late input (docs/clients.md), and a refusal names a remedy that works (docs/known-issues.md).

## The cause

`refuseRounding` (pgwire/literals.go), the fix of [M2835](M2835.md), refuses whatever `mayLoseDigits` reports. That passes only `::double` and `::float`.
Braid itself writes every decimal parameter as `'0.251'::DECIMAL(4,3)`.

## The fix

That refusal passes a string that is directly cast to text, or to a decimal that has its places (`withoutTypedStrings`). A query is still checked after its job, since the fix of [M3008](M3008.md).

## What it cost

A write cannot be checked afterwards, so it is still refused for a cast to text. To pass that too was [M3332](M3332.md).

## The test

`TestOnlyAStringWithoutATypeNeedsItsColumnsToBeKnown` in `internal/serve/pgwire`. `check/bugs/M3244_typed_fraction_is_refused_while_its_input_waits.py` shows the bug without the fix.
