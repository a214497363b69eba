# Spending idle cores on text

**Conclusion.** Where a site's cores would wait for its links, the text in pieces and packed parts goes through a Burrows-Wheeler transform and an
arithmetic coder ([kanzi](https://github.com/flanglet/kanzi-go), pure Go), not zstd. Real text is then 1.3 to 2 times smaller, and
jobs with text send 7 to 26% fewer bytes of parcels. That made one of them 1.23 times faster. Two others were 5 to 18% slower, in a lab that had fewer cores than slots.
The freight benchmark has next to no free text, so it gains nothing there.

**Problem.** [The codec](lanes.md) is at the entropy of numbers, serials and short lists, but it gives all other strings to zstd's default level. A small site has 240
cores, and perhaps 75 MB/s of links.

**Options.** Up to 1 MiB of each kind of real text: package descriptions, file paths and the URLs in documentation, each shuffled, and a package manager's log.
Each cell has zstd's size over this coder's, and then MB of text for each processor second, coding and decoding. These are single runs on a loaded machine, so the speeds are rough.

| Coder | Prose | Paths | URLs | Log lines |
|---|---|---|---|---|
| zstd, default (kB) | 407 | 199 | 129 | 58 |
| zstd, best | 1.11, 5 / 412 | 1.26, 15 / 566 | 1.22, 13 / 728 | 1.13, 27 / 565 |
| brotli 9 | 1.17, 2 / 61 | 1.41, 6 / 112 | 1.31, 6 / 233 | 1.16, 10 / 331 |
| bzip2 | 1.20, 5 / 6 | 1.65, 5 / 15 | 1.49, 6 / 16 | 1.26, 8 / 36 |
| kanzi BWT+RANK+ZRLT, ANS0 | 1.38, 10 / 27 | 1.84, 11 / 46 | 1.51, 12 / 57 | 1.21, 16 / 59 |
| **kanzi BWT+SRT+ZRLT, FPAQ** | 1.45, 8 / 16 | 2.03, 11 / 41 | 1.65, 17 / 37 | 1.49, 20 / 50 |
| kanzi BWT, CM | 1.50, 4 / 6 | 2.06, 5 / 6 | 1.67, 5 / 6 | 1.49, 6 / 9 |
| kanzi TPAQ | 1.48, 1 / 1 | 2.12, 1 / 2 | 1.72, 2 / 2 | 2.04, 2 / 2 |

I had hoped that zstd's best level would do, since it needs no new library and no new format. It costs about as much to code, for a third of the gain.
The two strongest add 0 to 4% on three kinds, for two to ten times the time. The comparison was a throwaway program, and is not kept.

**When.** The site's scheduler decides, for stages with a large exchange (`schedule/links.go`). It asks whether its slots could do the work that waits, and
code every byte densely at 1 MB/s each, before the links had sent those bytes. So a site that is short of cores or has fast links does not, and small jobs never do. The codec
runs zstd first, tries the slow coder only if zstd left 4 KiB and saved 30%, and keeps the smaller.

**Why no answer changes.** Two tasks for one piece may now write different bytes. That was so before, for sums of floats, and the simulator plays it.
- Rule 3: each file is named by, and checked against, its own hash.
- Rule 4: labels carry fingerprints of rows, not of bytes. The rows, their order and their blocks are the same under either coding.
- So a part's bytes do not depend on the choice (`TestDenseCodingChangesNoPart`). Parts themselves are never coded densely.
- A packed part names its bases by hash. A receiver that holds another coding of a base is sent the plain part, and an unpacked part is checked against the first copy's hash.

The library is given a checksum of each block's text, so a mistake of its own fails the task and changes no row (`d1d30d8`).

**Results** (`b23e018`). Single runs on four cores, with one node a site; every answer was right. Each cell is without and with. The runs without also had the [older probes](less-filler.md), which parcels do not count.

| Scenario | Parcels, MB | Processor seconds | Seconds |
|---|---|---|---|
| `drift-fading --seed 812` | 68.9, 50.7 | 61, 72 | 53.6, 43.5 |
| `drift-ring --seed 812` | 176, 164 | 137, 170 | 51.7, 61.1 |
| the same again, both with the new probes | 178, 162 | 144, 179 | 53.6, 58.7 |
| the same with `--speed 0.5` | 172, 150 | 136, 166 | 61.2, 64.2 |
| `hosting-backlog --seed 813 --scale 0.3` | 148, 129 | 224, 251 | 69.7, 76.0 |
| `backlog --seed 811 --scale 1 --speed 0.5` | 769, 758 | 629, 624 | 206, 208 |

Each megabyte saved cost 0.6 to 2.8 processor seconds. The slower runs kept their four cores 65 to 83% busy on average, while the rule counted a core for each of 8 or 21 slots. That probably explains them, but
they have not been repeated with enough cores. On a package manager's list of 658 kB, the coder wrote 116 kB where zstd wrote 152, at 10 MB/s, and read it back at 24 MB/s.
It allocates about eight times its block, so about 32 MB at most for a task.

On eight cores, `drift-ring` took 45.9 s without and 41.3 s with (seed 812), and 47.7 s and 51.4 s (seed 813), for 7% and 5% fewer bytes. So there it neither gains nor loses time beyond the spread.

**Limits.**
- A new cluster's first exchange is not dense until its links have been measured.
- The rule looks at the sender's cores only, and assumes that all of a piece is text. A piece that stays at its site is coded densely too, since a group's reducer may yet change.
- It takes a slot for a whole core, and does not weigh the delay of the first pieces.
- The predictor knows nothing of it.
- The stream has no header, so the library's format (7) is fixed in `lane/dense.go`. Only scratch files hold it.
