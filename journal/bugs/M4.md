# M4: A Postgres parameter without a type is still rounded in a few places

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The attempt to break [G21](G21.md) left these. Braid checks a string that DuckDB would convert to a column's type. It does not see one that is first a column of text, as in
`JOIN (VALUES ($1)) v(x) ON kg = x`, one in a macro's body, or more than 32 in `VALUES`. DuckDB then rounds `'2.6'` to 3, where Postgres gives an error.

So it did through a WITH, a subquery, `trim($1)`, `string_split($1, ',')`, `$1::text`, and `$1::int`, which Postgres refuses for a fraction.

## The fix

G21's fix goes by the query's tokens, and gives a type to the strings that it finds. After that, if the query with its views and macros written out still has a string with a fraction, the node asks DuckDB for its plan, and looks at the conversions in it (`catalog.RefuseRounding`).
It refuses a constant that its conversion would change, and any conversion of other text to an integer or a decimal that the user did not write as a cast. Postgres refuses that comparison too.

## What it cost

A query on tables costs one more look at the catalog, and one with such a string a plan, which take milliseconds. A query that has such a string and also compares a column of text with a number needs a cast, unless the string is only compared or cast to a fraction.
Where Postgres would compare a macro's `'0.251'` with a decimal exactly, braid gives an error.

## The test

`TestClientsGetWhatPostgresWouldGiveOrAnError` in `internal/serve/pgwire`, case "nor is it by way of a column or a macro". Without the fix, 14 of its 15 queries gave a rounded answer.

## Attempts to break it

An independent reader sent some 80 queries that could round a string, and some 60 sound ones that have such a string. These went wrong, and the same test now has each:

- A query with such a string and any mistake, such as a misspelt column, lost its connection ([M210](M210.md)).
- A plan that could not be read, as with the constant `1e400`, let the query through. It is now refused, unless it is wrong anyway.
- A fraction in the text of a struct or of JSON, as in `'{a: 2.6}'`, was not noticed.
- `version = '1.2' AND code = 7` was refused for a `code` of text, and so was a catalog query with such a string and a `regclass`.

A number that the query itself cuts out of other text, as by `split_part('a:2.6', ':', 2)`, or spells with escapes, is converted as a table's text is, by DuckDB's rule. No driver sends a number so.
