# Halving the manual

## The problem

The manual had 70,500 words in 57 pages (by `wc -w`, at f99c151f and the commits just after it). A reviewer who followed it as a new user could not predict when a job would wait.
Each fix had added a sentence, and most of those sentences stated a heuristic's threshold, which a user can neither predict nor act on. The commonest set-up, streams into Iceberg with dbt on top, had no page.

## Options

| Option | Why not, or why |
|---|---|
| Shorten every sentence | That is how the riddles arose. The facts were too many, and not too long |
| One page for each task, about twenty in all | Error messages, help texts and 300 reproductions name pages, and five tests run or read them |
| **Keep the most-named files, merge the rest, and keep only what a user acts on** | Chosen |

## Where things went

| From | To |
|---|---|
| `late-data` | `waiting`, which is now the one page on waits |
| `following`, `bad-lines`; `retention`; `copies`; `limits` | `loading`; `reloading`; `slices`; `configuration` |
| `grants`; `egress`; `dashboard`; `failures`; `release`; `contributing` | `security`; `sharing`; `monitoring`; `maintenance`; `install`; `testing` |
| The exact rules for waiting, for a file's resemblance, for CSV, types, Postgres parameters, Iceberg's logs and old disks | `doc.go` of `await`, `tabledb`, `attach`, `textfile`, `load`, `pgwire`, `lake` and `voter`, nearly word for word |
| The scheduler's shares, and the timing of slices and copies | Nowhere: `schedule/tuning.go` and package `waves` had them beside their constants |
| The architecture's mechanisms, and `segments` | [The guide to the source](../internal/README.md) |
| The security claims and their tests | [check/security.md](../check/security.md) |
| `lab` and `scenario` | [bench/lab.md](../bench/lab.md) and [bench/scenario.md](../bench/scenario.md), unchanged |
| `scale`, the costs of writes, the forecast's error, the history of formats, rare waits | [Runs at scale](runs-at-scale.md), [segments](segments.md), [the forecast](night-forecast.md), [formats](formats.md) and [rough edges](rough-edges.md) |

The manual now has about 28,000 words in 42 pages. Not all of the cut is a deletion: about 10,000 words moved to other pages of the repository, and about 9,000 to comments.

Some rare cases are now only in the code and its messages, such as the order of a node's reasons to stand aside. The old pages are in the history, and reproductions in `check/bugs` still quote their sentences.

## Checks

- `internal/house` holds each part to its budget, and fails on a page that the index does not list.
- Every command and flag in the manual was compared with `braid help`, by a script.
- The page on streams was followed on three sites, with pyiceberg as the writer and dbt 1.11. The tables were attached by their folders, and the result went to a mock REST catalog.
  With one site 12 hours behind, dbt waited and said why, and `--through` released it. The page's model gave 144 rows for each of five days, as written, and a `ts > max(ts)` model lost none over two runs.
  Kafka Connect and Flink were not run.
- The default rules on the page about waiting were tried on two real sites, with 21 queries whose outcomes were written down first. All waited or ran as predicted.
  Their author also knew the old page, and one rule that was needed, that a bound far ahead counts as none, was then added to the new one.
- In a fresh clone of d1c5a0c0, on one core, `make demo` gave four right answers. So did `braid demo` from a copy of that binary alone, with the clone moved away and an empty environment.
- `make test` in that clone did not get past `go vet`, because files of the shared build cache were deleted while it ran. There was no time to repeat it on one core.

No new user has tried the new page on waiting, so that it is easier to predict from is our own judgement.

## A wrong guess

We feared that the budgets would be hard to meet. The first draft, with only what a user must act on, had 23,000 words, and lacked things that one does look up, such as the refused forms of SQL. We put about 3,000 back.
