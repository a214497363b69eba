# M1202: A dbt seed misreads a zone's abbreviation in a `timestamptz`

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The refusal of [M922](M922.md) sends its reader to `timestamptz`. There DuckDB's cast takes `10:00:00 BST` for Bangladesh's time, five hours from Britain's,
and gives `PST` and `CET` their summer offsets in July. Postgres reads all three as fixed offsets.

## The fix

In a type with a time zone, a time may be followed only by an offset, `Z`, `UTC`, `GMT` or a name such as `Europe/London`. The seed fails otherwise, also for an abbreviation that DuckDB reads rightly, such as `EST`.

## The test

The seeds `british` and `london` of `TestDefinitions/dbt` in `internal/serve/pgwire`. Without the fix the first one builds.
