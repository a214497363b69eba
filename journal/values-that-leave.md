# Values that leave a site when nobody asked

## The problem

A review found a site's email addresses in every other site's ledger: as a column's bounds after a load, and in the error of a failed cast ([M2366](bugs/M2366.md)).
A residency rule stops both, but a table has none by default.

## Bounds

None of these was timed. The verdicts come from reading who uses a load's bounds.

| Option | Verdict |
|---|---|
| Leave all out, as a rule does | Not built. A site whose partitions have no date is waited for by its rows' dates, so jobs would finish short. Every `BIGINT` would also be refused a change to `DOUBLE` |
| Hash them | Not built. A hash has no order, and a guess confirms it |
| **Round numbers outwards too** | Built later, with an exception for times. At first it was rejected: a time in seconds and a telephone number look alike. If enough digits go to hide the one, a filter on the other no longer excludes the day that has expired. See [M2900](bugs/M2900.md) |
| **Keep three characters of text** | The bounds still hold, so no reader changes. Dates that are written as text, and values that name a partition, stay whole |

## Errors

| Option | Verdict |
|---|---|
| Keep the whole text on the node, as a rule does | Not built. An analyst cannot read a node's log, and would lose the column, the type and their own `error()` |
| Fetch the text when someone at that site asks | Not built. Every protocol would need it, and the node would need to store errors |
| **Keep three characters of the value** | `''`, `n/a` and `-` stay whole, and so does a constant of the query |

DuckDB does not escape the value, so the cut goes by the words that follow it, and drops the rest of the message if it knows none. An error of invalid input is cut only if it begins in a known way,
since `error()` has the same kind. So a rare function's error can still quote a value, such as a bad regular expression that is stored in a column. Only a rule is proof against that.

## What it cost

- Text that differs only after its third character, such as `depot-hamburg` and `depot-lagos`, no longer shows the planner that sites' ranges are apart, so such a key may send more bytes.
  Nor does it rule out a whole load, so the site reads that load's list to skip its splits. Nor does it exclude expired rows.
- An analyst needs a second query to see a long bad value.
- Loads from before the change keep their exact bounds until they are dropped, or a rule is declared.
