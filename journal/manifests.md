# Manifests

**Conclusion.** A manifest of over 6 KiB is a file at two sites, with the driver's account of each group. The ledger keeps its hash, and which sites hold each file, at
about a byte a part. A night of 200 jobs at the reference night's counts then takes 0.65 MB of the ledger, where it would have taken about 8. A small job is still
published in one round.

**Problem.** The ledger may grow by 5 MB a night, and outputs were given 1.5 MB of that.

## What they cost

Measured at e9bd799, as stored, in `bench/run backlog --seed 270051 --scale 0.5` with a line of logging added. The *story* is the driver's last status, which
`braid explain JOB` prints.

| Job | Pieces | Parts | Manifest, bytes | Story, bytes | Parts at full size (computed) |
|---|---|---|---|---|---|
| `large-sensor-rollup` | 163 MB | 153 | 8,043 | 13,047 | 41,000 |
| `large-last-seen` | 28 MB | 60 | 3,742 | 5,146 | 7,100 |
| `large-inventory` | 10 MB | 24 | 3,802 | 8,069 | 2,600 |
| `medium-roaming-cards` | 1 MB | 2 | 328 | 1,700 | 1,400 |
| small jobs | | 1 | 200 to 265 | 750 to 1,340 | 1 |

Full size is 16,800 times the bytes, and `sample.Groups` gives the parts. At those rates the three largest jobs alone take 3.0 MB for manifests and 4.9 MB for
stories. **Wrong guess:** that the manifest was the problem. The story was the larger, and nobody had counted it.

## Options

| Option | Verdict |
|---|---|
| Pack the manifest tighter, and keep it in the ledger | The hashes of 50,700 parts are 1.6 MB, and do not compress |
| The whole manifest in a file, sites too | Every repair would write a new file of megabytes at two sites, and keep the old one for the jobs that pinned it. Repairing that file would change it |
| **The parts in a file, their sites in the ledger** | The file never changes, and is just one more file of the output. A repair is one small write. The doctor needs only the job's record |

Only the last was built; the first fails by arithmetic. `go test ./internal/ledger -run NightOfOutputs -v` publishes three jobs of the sizes above, 47 of 1,400 parts and
150 of one, with each part at two of seven sites at random. Their keys and values, job records included, are 649,383 bytes. That leaves out etcd's own overhead, and the
jobs' SQL is one line.

## Details

- The transport is that of split lists (`lists`), with its cache. Their repair differs: a list of sources goes to every site, and a manifest to two.
- The file is pushed to sites that have just confirmed parts. Storing it first at the driver's site, as a load does, would have let a full disk there stop a job that did not need that site.
- Storing it counts against the time for which the parts' confirmation is good. If a try runs out of time, the next goes without the story.
- **Lost:** a large job's account of its groups now goes with its output. Its progress by site stays in the ledger.
