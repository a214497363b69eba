# Tests that were changed with the fixes to listings, repeats and Iceberg's times

- In `TestAListingThatMetASwapIsNotTaken`, the case "files that grow at their own pace" took a file that had grown once from the listing that first showed it so. That was [M401](../bugs/M401.md).
  It now demands one more listing, and that this one is taken. A new case has two files that always grow. The test's loop became a helper, with the same checks.
- The part of `cmd/braid/testdata/repeats.txtar` about `of_multiplied` demanded that a name keep its output after a repeat that was refused for a dropped partition. That was [M295](../bugs/M295.md).
  It now drops a table's oldest date, which still leaves the name, and makes the same demands of the corrected view. A new part demands that any other drop takes the name.
- `cmd/braid/testdata/names.txtar` fetched `pricing-tail` by its name after a repeat that was refused for replaced rows, which was M295 too. The same checks of the warning now come before the repeat. After it, the name must give no rows, and the last finished output must warn.
- The judge of `check/` took a listed refusal for causeless unless its request had been repeated with other SQL, or after a created table had gone. Since M295 it is also expected of a repeat that was refused for replaced or dropped rows
  (`outdated_tries` in `check/history.py`). `outdated_outputs_say_so` still demands that such rows were really replaced or dropped.
- The reproductions of [M290](../bugs/M290.md) and [M318](../bugs/M318.md) became cases of `internal/decide/await/scan_test.go`. That of M318 no longer has a limit of 5 s by the wall clock, which needs a quiet machine. It meets the planner's own limit of CPU time, as a job does, and now checks the wait too.
  `judgeIn` passes the calendar's ranking to the planner, as the driver does.

## Verdict of someone who changed none of them

The listing's case and both scripts expected the bugs, and now demand more. The deleted reproductions of M290, M295 and M318 were run unchanged, and passed. Three things were weaker than before or than is said above, and the reader mended them:

- **M318's limit** had gone from 5 s to the planner's 30 s. `TestACostlyConditionOnAThousandDaysIsPlannedInFiveSeconds` has the old query and the 5 s again, but of CPU time, which a busy machine does not stretch. It takes 0.7 s.
- **M290's control,** which spells the minute with a colon, had been left out. It is back.
- **The judge** excused a listed refusal for replaced rows, and `outdated_outputs_say_so` asked only that the table be one whose rows are ever replaced. It now demands a replacement between the request's first try and the refusal, and a doctored history without one fails.

A second reader checked the three mendings against `995a5ec5`, and ran their tests. M290's control and the judge's demand are at least as strict. M318 has its old query, days and 5 s, though CPU time would not show a planner that only waits.
