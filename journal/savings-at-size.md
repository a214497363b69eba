# The savings at 60 TB

**Problem.** At the benchmark's size the joins send 7% of their partials. The reference night is 8,400 times as large, and there they would
have sent nearly all, for two reasons that no small run shows. `go test ./internal/plan -run Scenario -scenario DIR -times 8400` runs the real
rows with the plans of so much more data, and found the first.

## No task can hold the copy

Every map task reads a sieve or a copy whole, so both were capped at 8 million rows. The night's disputed payments would be a thousand million.

**Options.**

1. *Raise the cap.* Each task then builds a table far larger than its own rows, and at some size it must fail.
2. *Map once for each slice of the sieve.* The scans grow with the data, so the work grows with its square.
3. *Join within each site, by ranges.* The key begins with the site's number, and the copy is repeated for each number. Nearly all of such a group lies at
   one site, so the placement reduces it there, and only the copy crosses. It is an ordinary stage, which nothing outside the planner knows from another.

**Chosen: 3** (`334171a`); the others were not built. It serves copies, sieves, the fetch of wide columns and the keys that could qualify. With a hot key
it falls back on the plain exchange, which keeps that key at home.

Megabytes between sites, for the rows of scale 1 (`TestCosts`, at `9e19b5a`):

| Saving | Planned at scale 1 | Planned at 8,400 | Without it, as it was | CPU s at 8,400: with; without |
|---|---|---|---|---|
| sieve | 3.2 | 6.9 | 68.7 | 83; 110 |
| copy | 0.1 | 0.3 | 9.8 | 18; 17 |
| wide columns last | 12.0 | 13.3 | 33.6 | 67; 39 |
| bar for HAVING | 0.4 | 1.2 | 10.0 | 11; 6.5 |

The bytes survive, and much of the gain in CPU does not, since the large input is now sorted. Wide columns then break even at 6 Mbps a core, which
the night's large sites are well under and its smallest is not. Some of the extra bytes are the six groups that straddle two sites; at full size those are six in 100,000.

In the lab, 45 million readings joined to 11 million flags (a sieve of 10.6 million hashes; seed 12, one run each at a load of 90, `bad=0`):

| | Makespan | On the links | CPU |
|---|---|---|---|
| plain exchange | 55.3 s | 1,116 MB | 302 s |
| sifted by ranges | 34.0 s | 356 MB | 285 s |

**A trap.** Hot keys are handled by splitting the input between two stages, and two stages may number the sites differently. With the site in the key, a row
could have been hot in one and cold in the other, and lost. So the site's number is drawn once for each row, and such a join never takes that path.

## The planner did not know the size

The ledger summed up a site's splits by the *greatest* count of distinct values, wherever their ranges overlapped. So a site's 100,000 million payments had as many
shipments as one split has. A sieve would have been made thousands of times too small, or refused. The planner's tests never saw it, because they added splits
up by a rule of their own; and the lab's joins still got their sieves, because at that size one split is a fair part of the whole.

**Options.** Move the tests' rule into the ledger: it guesses from how often a split repeats its values, and would make 5,000 routes into 12 million at
200,000 splits. Or keep a sketch. **Chosen: a HyperLogLog of 64 bytes** for each column (`9e19b5a`), folded from the one that DuckDB builds anyway. The ledger keeps
it only for each load, so the lists of splits are no larger. It also gives each site's own count, which tells how far combining will shrink the rows. `explain`'s
bytes are now tested against the links' counters, within a factor of two.

`joins --seed 12 --scale 2` then threw away one map fewer and took 247 s of CPU against 304, for the same bytes (138 and 134 MB). Its time was worse, 32.3 s
against 18.9. The stages were the same and its maps took longer on less CPU, so I put that down to the machine's load. At `c3a076c`, with others' changes too, it took 17.2 s and 129 MB.

**Left.** An exact quantile of one key still ends at one reducer. For the median that takes about a 64th of the key's values, and for any other quantile all of them, in
memory. A key with thousands of millions of values would need a second round of brackets.

**Since then,** sieves have become Bloom filters that need no ranges, and quantiles no longer have to fit in memory ([cliffs.md](cliffs.md)).
