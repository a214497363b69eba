# Recipes: when two jobs may share a slice

A slice stands for rows that a job would otherwise map. If its recipe leaves out something that decides those rows, the answer is wrong and nothing
later notices. If it keeps something that changes each night, such as the date, no slice is ever read. The code is `decide/slicing` and `plan/slices.go`.

## What a recipe is

| Option | Verdict |
|---|---|
| Hash a list of fields, as `lead/reuse.go` does | Not built. A new field is left out by default |
| Plan the query again without its dates | Not built. Other sizes give another plan, and nothing would tie that side to the real one |
| **Copy the real stage, take things out, and hash the stage that the slice job then runs** | Chosen. Whatever a slice job computes is in its name |

What is taken out, and why it decides no row:

- **All that follows the exchange** (`Reduce`, its columns, wholes and filter), and the title and guesses. A test changes every field by reflection, and lists these.
- **`Keep` and `Terms`.** The Map has the whole filter. A slice job may so read a row that the real job skips, and fail on it, which costs only the slice.
- **`Loose`.** It depends on what reads a sum. A published slice is one run, which is one right answer.
- **Terms on dates,** with the columns that only they read. A unit must then meet them. `reuse.go` replaces a term's text if it occurs once.
  Here it must be a whole conjunct of the WHERE that stands directly on the scan, found among tokens, so literals, outer joins and repeats need no case of their own.
- **Columns' numbers.** A name is renumbered only if it is plainly a column wherever it stands, since `{kg_2: 1}` shows its name in a value.

The key stays in, although a slice's rows do not depend on it: homes are ranges of its bytes. Collations are in the Map's text, widened types in the scan's columns,
and dropped columns in the unit.

## Which terms are left out

My first rule was every term on a date, a time or a partition. Two parts of that were wrong.

- `hour BETWEEN '03' AND '05'` and `region = 'eu'` are the same each night. Left out, they would make a job refuse any slice that has another hour or region. They stay in.
- To catch `day IN (...)` and `dt LIKE '2027-01%'`, I made a term of any condition that can be tried on a column with one value. That also caught
  `l_commitdate < l_receiptdate` and `hour(seen) < 6`, which no load can be shown to meet, and TPC-H 4 lost its slices. Such terms (`Term.Single`) are left out only on a date's partition columns.

So a range of any DATE or TIMESTAMP column is left out, also through `::DATE`, and so is any condition on a date's partition columns.

## Types

Slices are Parquet, so only types on a list get them. The test sends each one's extremes through a real slice, as a value and as a key.
I expected trouble from HUGEINT, intervals and -0.0. There was none: the kernel writes the first two as decimals or text. The trouble was **the sign of a NaN**:
DuckDB's dictionary takes all NaNs for one, so `-nan` came back as `nan`. That held for outputs too. A part in which a column has two kinds of NaN is now written again without dictionaries.
The kernel cannot cheaply see floats within lists and maps, so those have no slices. Nor have enums, unions, variants, arrays and a few rare types, which I did not try.

## The choice of plan

A side that reads a Bloom filter, a threshold or a broadcast has no recipe. `ForSlices` plans again without those, and takes that plan if it leaves under 0.7 of the bytes. Three things failed first, on `days`:

| What happened | Mend |
|---|---|
| `repeat-disputes` was given the plain join, saw that one side was small, and planned again into a broadcast: 2,473 KB against the ordinary 657, and no slice read | A job that gains from slices forgoes, for its later plans, the savings that it does not use |
| By guesses alone `disputed-trail` gave up its filter: 5,927 KB against 291, which had been guessed as 2,012 | Series are chosen with the sizes that the finished job observed |
| `day = X` was taken to keep a small share of loads that all have that day. `card-jumps` was guessed as 537 KB and sent 8,127. Under 512 KB a stage gets no key, and so another recipe | A comparison keeps all rows of a column with one value. The guess became 7,599. The bytes that the daily jobs send stayed, but for `disputed-trail`'s: 306 to 291 KB |

**A side that joins a small table gets no recipe.** It would need that table's version in the recipe, a slice job of two stages and two pins, and a drop when either table changes.
The plan that forgoes broadcasts needs none of that: it sums the large side by the join's key, and those slices outlive changes to the small table. `ForSlices` takes it where it pays.

## What share has recipes

`go test ./internal/plan -run SurveyRecipes -v -survey ...` runs two nights' jobs through the kernel, without a cluster or slices. It counts first hops, and no second copies.
"Recurs" is the share of the second night's bytes sent by sides whose recipe the first night named. It says nothing of whether loads lie within the window, or of what slices would save. One run each.

| Jobs | MB | Has a recipe | Recurs |
|---|---|---|---|
| `days` (seed 5521, nights 2 and 3): daily; windows; medium | 49; 27; 0.8 | 99%; 98%; 100% | 94%; 98%; 100% |
| `windows`, likewise | 11; 77; 0.1 | 100%; 100%; 100% | 96%; 100%; 100% |
| Freight (the same SQL on another seed, at scales 0.2 and 0.25): large; medium | 81; 10 | 97%; 100% | 97%; 100% |
| Web host, likewise | 53; 11 | 100%; 100% | 100%; 100% |
| TPC-H (the same SQL at scale factors 0.3 and 0.4, placed anew) | 12 | 62% | 57% |
| TPC-DS, likewise | 45 | 42% | 41% |

Jobs that are new on the second night are not counted. The daily job that does not recur is `overloads`, which is edited each night.
The web host's `error-traces` and `warning-letters` take the plainer plan, which sends 1.16 and 3.2 times as much in all. TPC's other bytes are broadcasts, the sides that read them, and later stages.

## Tests

- 58 random worlds of 15 queries, each run for two windows, read 13,796 slices, 3,278 of them made for an earlier side. All equalled DuckDB. I had asked for 70 worlds, and my time limit ended the run.
- With `-sliced`, every planner test gets random slices, shared by all queries of its world. TPC-H, TPC-DS, `cases.sql` and each odd type in each role passed.
- `slices_planted_test.go` changes the window, the loads, the SQL, the columns or the zone between two nights. Six planted bugs each give a wrong answer there.
  The key, the table and the release cannot give one in that test, and Combine and the columns follow from the Map, so only the test by reflection holds those in.

## Limits

- A range on a date that loads do not follow, such as `born > '1990-01-01'`, is left out too, so no unit is eligible.
- A job that names some hours by timestamps shares the whole day's recipe, and can read only slices within those hours.
- A date that is in the select list, or in `date_trunc('day', seen) = ...` on a column that is no partition, gives a new recipe each night.
- A skew join's Map lists its hot keys, so its recipe changes with them, and the hot rows have none.
- A stage near 512 KB may have a key on one night and none on the next.
