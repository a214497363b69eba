# Changed tests: types on the way in

All but the last are in `internal/run/load`. [The rules](../types-on-the-way-in.md) that they encoded were replaced on purpose.

| Test | Change | Why | Its twin for the new rule |
|---|---|---|---|
| `TestNoValueIsRoundedOrCut`, "a zone" | Names the type | `...Z` needs `--type` to go into a `TIMESTAMP`. `+02` is still refused on the same line, and now even with it | `TestATimeThatIsKnownToBeInUTCKeepsItsZone`, "text into clock times" |
| the same, "nanoseconds" | Is "picoseconds", with ten digits | Nanoseconds in a `TIMESTAMPTZ` are cut, with a notice | `TestALoadTellsOnceOfEachColumnWhoseNanosecondsItCuts` |
| the same, "a folder agrees" | `h=07` is a `BIGINT` | A padded field of a time is a number in every order | `TestAColumnKeepsTheTypeThatItsTableGaveIt`, "a padded hour" |
| the same, "Parquet widened" | Names the type, and wants the same rows | A `DECIMAL` needs `--type` to go into a `DOUBLE` | `TestAValueThatWouldHaveGivenItsColumnAnotherTypeNeedsTheTypeNamed`, "a decimal" |
| `TestEveryLineOfAJSONFileIsARowOrTheFileIsRefused`, "into text" | Names the type, and wants the same rows | A mixture of JSON types needs `--type` to go into a `VARCHAR` | `TestAValueThatWouldHaveGivenItsColumnAnotherTypeNeedsTheTypeNamed`, "a mixture" |
| `TestEveryLineOfACSVFileIsARowOrTheFileIsRefused`, "empty strings" | Names the type, and wants the same rows | A new column of blanks needs `--type` | the same, "blanks" |
| `TestFuzzCSV` and `TestFuzzJSON` | The strict reader's times are cut to microseconds, in just the columns that the load told of. The two refusals just above need no line, since they are of a whole column | As above. Seeds, workload and the share that must load are unchanged | themselves |
| `TestTheTypeThatAnErrorAdvisesLoadsTheFile` in `cmd/braid`, "int96" | Wants `+00` after each time | An `INT96` is a `TIMESTAMPTZ` | `TestATimeThatIsKnownToBeInUTCKeepsItsZone` |

## Verdict of an independent reader (a model)

The list is complete, and each change follows from a rule that was replaced on purpose. Every case that now names a type wants the same rows, and has a twin for the refusal.
The fuzz tests cut a time only in a column that the load told of, so a silent cut still fails them. No test needed to be made strict again.

## A second independent reader's verdict (a model's)

The fixes of M1260 to M1263 only added cases, and moved the making of an object with 201 keys into a helper. No old case wants anything else.
