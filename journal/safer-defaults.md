# Safer defaults for the README's wrong answers

## The problem

A review proposed a safer default for most of the open wrong answers and leaks: refuse what is in doubt, and let a declaration that is made once allow it.
Two bugs turned out to need no new default, and were fixed: [M2860](bugs/M2860.md) and [M3047](bugs/M3047.md). One more form of [M2616](bugs/M2616.md) was mended.

## What was not built

These verdicts come from reading the code and the tests. None was tried, and each bug stays open.

| Bug | The proposal | What it takes, and what speaks against it |
|---|---|---|
| [M2357](bugs/M2357.md) | Refuse a CSV file without its last line break | A mark in the head of each table that is made from format 12 on, which `refuseCut` and the attaching reader heed; `--trust-rows` is the declaration already. It refuses a form that RFC 4180 allows and that hand-written files often have, at a new user's first load. It still misses a cut at a row's end |
| [M2356](bugs/M2356.md) | Refuse a file that resembles another day's, unless the table holds snapshots | For loads it needs no record: `lookalike` already passes a file that several days have, so one `--append` on the second night would be the declaration. An attachment needs a new flag. Every new snapshot table's second night would stop, and so would the story `secondDayOfASnapshot` |
| [M1343](bugs/M1343.md) | Other bytes pay a debt only under `--replace` | The usual repair is to mend the bad line and repeat the command, which would then hold jobs. A table without partitions cannot use `--replace` for one file |
| [M1303](bugs/M1303.md) | A job that reads its own output needs a date or a flag | The flag exists, as `--any-dates`. But a job has no table's head in which to note that it is older than the rule, so every existing total and iteration would be refused once |
| [M2361](bugs/M2361.md) | Run dbt's hooks on a staged table | A hook that names its model other than by `this`, or that sends its own statements from a macro, would check the old rows and pass the bad ones. An incremental model would be copied whole each night |
| [M2900](bugs/M2900.md) | Round the bounds of numbers and dates | Watermarks are now taken from the exact bounds of times, so only numbers could be rounded, and the bug would stay open for dates |
| [M2942](bugs/M2942.md) | None | A restored ledger must first learn to look for parts at sites that its manifest does not name |

The first two are small. Both change what many existing tests load, so each needs a run of all the reproductions before it lands.
