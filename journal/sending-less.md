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

**Not measured: CPU time, and whether each saving pays at real link speeds.** The machine was too loaded for either. The planner
does not know the links; it asks that an extra stage save 2 MB, which suits the benchmark's slow links and will cost fast ones
a few round trips.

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

## Not built: leaving keys at home by fingerprints

A key that only one site has need not be exchanged, but its output row must still reach a second site. So no site can send
less than its own part of the output. By `bench/ideal.py`, with output 90% of the partials and the links of seeds 1 to 5, that
bound is 0.90, 0.77, 0.90, 0.90 and 0.90 of the plain exchange's ideal time: the bottleneck is already one site sending its data
once. Fingerprints at about 3 bytes on a 21-byte row would take that gain back. This is a model, not a run.

Copying a small table to a site once for all jobs was not built either. Each job gathers it anew.

## TPC at scale factor 1

Kilobytes between three sites (60, 30 and 10% of every table), by query, at ed808db. No query warns of one reducer.

**TPC-H,** 15.5 MB in all, of 316 MB as Parquet: Q1 1, Q2 336, Q3 877, Q4 470, Q5 1863, Q6 0, Q7 2024, Q8 760, Q9 3408,
Q10 2063, Q11 66, Q12 98, Q13 116, Q14 242, Q15 176, Q16 301, Q17 8, Q18 1115, Q19 6, Q20 148, Q21 1303, Q22 162.

**TPC-DS,** 84.1 MB in all, of 432 MB: Q1 139, Q2 168, Q3 15, Q4 24370, Q5 1056, Q6 173, Q7 103, Q8 124, Q9 1, Q10 45,
Q11 13270, Q12 101, Q13 153, Q14 617, Q15 183, Q16 398, Q17 912, Q18 414, Q19 154, Q20 109, Q21 25, Q22 390, Q23 2609,
Q24 111, Q25 404, Q26 46, Q27 119, Q28 12, Q29 232, Q30 117, Q31 513, Q32 32, Q33 142, Q34 202, Q35 974, Q36 79, Q37 5,
Q38 998, Q39 506, Q40 1491, Q41 1, Q42 66, Q43 5, Q44 261, Q45 201, Q46 900, Q47 271, Q48 302, Q49 58, Q50 56, Q51 718,
Q52 90, Q53 25, Q54 215, Q55 97, Q56 131, Q57 195, Q58 163, Q59 202, Q60 251, Q61 580, Q62 6, Q63 24, Q64 1544, Q65 384,
Q66 118, Q67 981, Q68 270, Q69 289, Q70 4, Q71 22, Q72 2139, Q73 267, Q74 2939, Q75 1847, Q76 280, Q77 158, Q78 4843,
Q79 351, Q80 8052, Q81 168, Q82 7, Q83 196, Q84 49, Q85 243, Q86 76, Q87 998, Q88 140, Q89 54, Q90 30, Q91 57, Q92 21,
Q93 40, Q94 121, Q95 332, Q96 11, Q97 646, Q98 121, Q99 6.

TPC-DS 4 and 11 are the dearest. They group by seven of a customer's text columns, and sum a computed value. Summing by the
customer's key below the join would send far less, but the value would then be computed for rows that have no partner,
and could fail where DuckDB does not.
