# Sending less: what each saving in the planner is worth

**Problem.** Once the links are full, only fewer bytes shorten the night. Each saving also costs stages, scans or both, so
each had to be measured, and to be chosen only where it pays.

**How it was measured.** `go test ./internal/plan -run Scenario -v -scenario DIR` runs a scenario's jobs through the real
kernel in one process. It counts pieces and wholes that cross between sites when each group is reduced where most of it
lies. So it leaves out relays, probes and the second copy, and **it measures bytes, not time**. A saving was turned off by
an early return in its function, at 3ebf438. The data is the benchmark's `night` and `skew` (seed 7, scale 1) and TPC-H at
scale factor 1 over three sites. Single runs; bounds are drawn at random, which moves a figure by up to 10%.

| Saving | Job | Without, MB | With, MB | It costs |
|---|---|---|---|---|
| local column first in the key | inventory | 11.6 | 0.8 | nothing |
| copy the small input | disputed-trail; card-in-two-places | 85.3; 48.1 | 9.6; 6.8 | one stage |
| sieve, in place of that copy (2782b2e) | the same | 9.6; 6.8 | 3.0; 4.6 | one more scan of the small input |
| sieve | TPC-H 21; 10; 20; 17 | 8.2; 4.0; 0.68; 0.58 | 1.3; 2.1; 0.15; 0.01 | one stage each |
| wide columns last | wrong-amount | 36.2 | 11.8 | two stages, three more scans |
| sum below a join | TPC-H 13 | 1.80 | 0.12 | nothing |
| bar for the top 1,000 | top-customers | 2.47 | 0.78 | three stages |
| bar for HAVING | TPC-H 18 | 1.80 | 1.11 | two stages |
| hot key stays at home | over-limit | 44.2 | 38.5 | one stage, and both inputs mapped again |

The hot key saves few bytes. Its point is that 30% of the rows no longer go to one site.

What each costs in CPU time, and on fast links, is in [cost-of-savings.md](cost-of-savings.md).

## Copy, sieve or exchange

Statistics cannot tell that `WHERE disputed` keeps 1% of the rows. Three ways to find out were built.

| | TPC-H, MB | stages | maps thrown away |
|---|---|---|---|
| Hope that a filtered input is small enough to copy; its map tells before anything is sent (3ebf438) | 15.6 | 72 | 10 |
| The same, but a sieve competes with the copy (2782b2e) | 15.6 | 72 | 10 |
| Hope only for a sieve. Copy if statistics say small, or if the plain exchange's map shows it (ed808db) | 15.5 | 71 | 1 |

**Chosen: the last.** I had expected hoping for a copy to be the main saving in joins. Turning it off made two fraud joins
*cheaper*, because the planner fell back on a sieve: a byte or so a key, where a copy is ten bytes a row to six sites.
TPC-DS did not gain: 86.7 MB with 6 maps thrown away at 1ce5128, and 84.1 MB with 10 at ed808db.

**The lab did not confirm the sieve's gain over the copy.** With only those two jobs (`joins`, seed 11), the links carried 61 and
62 MB with copies, and 65 and 69 MB with sieves. Both are several times the 8 to 16 MB of pieces and wholes. Link probes are the
likely rest, but I did not show that, and the times (at loads of 100 to 370) say nothing. This should be run again on a quiet machine.

A sieve is a sorted set of `hash(key) % m`, not a Bloom filter. It is plain SQL, it combines by DISTINCT, and the piece codec
stores its gaps. `m` is chosen so that one more bit a key would cost what it saves in rows that pass wrongly.

## A hot key's median

Sending key and value to many reducers spreads the load but still moves every value. Instead each batch sends 128 runs (least,
greatest, count), from which two values that must enclose the median follow. Values outside are moved onto those two, which
changes no rank between them, and equal values travel as one row with a count. The answer is exact whatever the data. For
quantiles other than the median the reducer still expands the counts, so it needs memory for all of that key's values.

## TPC at scale factor 1

Kilobytes between three sites (60, 30 and 10% of every table), by query: `go test ./internal/plan -run TPC -tpc 1 -v` at `b0b8b3f`, which takes
500 s of CPU. All 121 equal DuckDB. **None of the 22, and none of the 99, warns of one reducer.**

**TPC-H,** 15.3 MB in all, of 316 MB as Parquet: Q1 1, Q2 336, Q3 802, Q4 465, Q5 1877, Q6 0, Q7 1992, Q8 732, Q9 3350,
Q10 1919, Q11 66, Q12 87, Q13 114, Q14 227, Q15 175, Q16 288, Q17 6, Q18 1294, Q19 4, Q20 143, Q21 1264, Q22 161.

**TPC-DS,** 76.8 MB in all, of 432 MB: Q1 137, Q2 105, Q3 14, Q4 22175, Q5 1029, Q6 173, Q7 55, Q8 123, Q9 1, Q10 42,
Q11 12163, Q12 100, Q13 148, Q14 549, Q15 183, Q16 366, Q17 756, Q18 397, Q19 150, Q20 108, Q21 26, Q22 303, Q23 2481,
Q24 103, Q25 369, Q26 30, Q27 69, Q28 12, Q29 221, Q30 117, Q31 371, Q32 32, Q33 141, Q34 200, Q35 920, Q36 62, Q37 3,
Q38 892, Q39 451, Q40 1445, Q41 1, Q42 64, Q43 2, Q44 261, Q45 201, Q46 639, Q47 250, Q48 292, Q49 52, Q50 54, Q51 698,
Q52 88, Q53 22, Q54 214, Q55 94, Q56 129, Q57 168, Q58 163, Q59 140, Q60 249, Q61 579, Q62 3, Q63 22, Q64 1463, Q65 377,
Q66 115, Q67 868, Q68 264, Q69 290, Q70 2, Q71 19, Q72 1781, Q73 266, Q74 2132, Q75 1713, Q76 121, Q77 156, Q78 4631,
Q79 249, Q80 7783, Q81 167, Q82 5, Q83 196, Q84 60, Q85 245, Q86 61, Q87 892, Q88 130, Q89 50, Q90 29, Q91 57, Q92 21,
Q93 37, Q94 106, Q95 329, Q96 9, Q97 635, Q98 121, Q99 3.

TPC-DS 4 and 11 are the dearest. They group by seven of a customer's text columns, and sum a computed value. Summing by the
customer's key below the join would send far less, but the value would then be computed for rows that have no partner,
and could fail where DuckDB does not.
