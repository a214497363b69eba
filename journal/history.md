# Reading the ledger on the ninetieth night

**Conclusion.** Each node mirrors the records that it uses, and fetches only those whose revisions have changed. Jobs are found through two indexes that are read
by their keys alone. The writes that every night makes (beginning a load, committing it, sealing) guard only what they depend on, so they do not conflict,
and any other change to a table that loses a race joins a queue. With 90 nights kept, jobs start as quickly as on the first.

All figures are single runs on four cores of a machine whose load average was 80 to 170, so counts and bytes hold and times are rough.

## The problem

Every begin, commit, pin and plan decoded all of a table's loads again whenever one had changed. Finding a job by its name, `braid jobs`, the dashboard's first look and
the keeper's rounds decoded all jobs. And every load swapped the table's one head, so a far site lost each race against loaders beside the leader.

`braid lab ninetieth --jobs 4 --files 30000 --watch 10s --outage 0 --nodes 6 --other-nodes 2`. The second column also has the lists in files and the lead's smaller catalog.

| | b02c717, `--nights 4 --split-mb 256` | 8875b6e, 90 nights |
|---|---|---|
| Splits kept | 209,000 | 5.2 million |
| Slowest of 20 jobs until its tasks are ready, three rounds, first night | 12.4, 3.7, 3.5 s | 10.8, 4.9, 4.7 s |
| The same on the last night | 17.4, 10.1, 8.4 s | 10.5, 4.4, 3.4 s |
| Allocated by the lead for the first round, first and last night | 531, 1,412 MB | 369, 430 MB |
| The ledger, a night | 5.9 MB | 0.17 MB |
| An idle node without duties, last night | 6.6% | 0.9% |
| A job over all nights, until a task has finished | 3.9 s | 17 s |
| The lead's memory, with a night's jobs just after that one | 602 MB | 1,723 MB |

The target of 2 s is not shown: 18 nodes with their planners shared those four cores. These runs had 4 jobs a night, not 200. A lead or a voter idles at about 4% of a core,
on the first night as on the last; profiles show it spread over timers and heartbeats. [idle.md](idle.md) has what was done about that.

## Finding what has changed

| Option | Why not, or why |
|---|---|
| A watch for each cache | A reader cannot tell that a watch has reached its own revision, and each idle node that once served a request would hold some. |
| A log of changed keys, written with each change | It is proportional to the change alone, but needs trimming, a floor, and a second way for readers behind the floor. |
| **List the keys written since a revision, and compare the count** | Etcd 3.7 answers a list of keys from memory. The count shows whether any was deleted. There is nothing more to write or to trim. |

Only the last was built (934afe9). It reads and decodes only what has changed, and `TestWhatIsDoneEveryNightReadsNoMoreOnALaterOne` holds it to that. **It is not free of the
history:** the voter walks its keys, and the node copies its list of loads, once for each new version. At a hundred loads a night (`BenchmarkHundredLoadsANight`, run for 30 nights) a load took
3, 8 and 16 ms on nights 1, 10 and 30, and the first read after it 0.5, 2.7 and 7 ms. That is small beside a round trip. A table of some 100,000 loads would need the log.

## Loads that do not conflict

A table's version was a counter in its head, so every write had to swap the head. It is now the ledger's revision at the table's last change, which a write can
move without reading it.

| Option | A far site's load beside 100 loaders | 100 loaders at the far site |
|---|---|---|
| Swap the head, and try again (36a4672) | 32 to 46 s | not measured |
| A writer that loses joins a queue (934afe9) | 3.5 s | not done after 163 s |
| **That, and commits that only add rows guard only their rivals** (05850fc) | 1.8 s | 2.7 s |

The queue alone is fair, but lets one write through for each round trip. It stays, for drops and replacements. `commute.go` has the argument that two loads of one
file cannot both be committed; taking out either of its two guards fails `TestOfTwoCommitsThatCrossOnlyOneBringsAFile`.

**A wrong guess:** that seals are too rare to matter. Each swapped the head, which made all commits on their way lose and join the queue. Ageing four nights at once took about 100 s,
and about 20 s once seals went side by side too (8875b6e), though the first of those runs had busier cores.

**Left:** a load takes for a rival every earlier open load at another site whose list of sources is a file, since it does not fetch that list. So large loads at several sites
that are committed within a round trip of each other still retry, and then queue.

## A wiped voter

A learner was given up after 15 minutes, however well its copy went. It now reports how far its snapshot has got, and only a stall counts. HTTP/2's window went from 1 to 4 MiB,
the log keeps 10,000 entries in place of 2,000, and the scrub of all records, which ran each minute, rests in proportion to its time.

Over 40 Mbps and 200 ms, a wiped voter voted again after 18 to 21 s in four runs with ledgers of up to 30 MB, by snapshot or from the log. In the run of 90 nights above it
took 156 s for 16 MB. **That is not explained:** the member was added after 5 s, and logged nothing until it served.

With 450 MB that do not compress, which is the limit for ninety nights, it took 134 s (`BenchmarkWipedVoter`). At 1 Gbps it took 95 s, which is no faster than the 5 MB/s
that the old window gave. The cores were busy and the connection is compressed, so the wider window's gain is not shown.

## Retention

Expiry is an ordinary drop, so pins protect running jobs with no new rule. What needed thought:

- **Telling a job.** The head keeps bounds on every column of the expired rows, for each of the last few months, and the planner tries the job's filters on them as on any split.
  Keeping the names of expired partitions would have grown for ever, and would have warned every job that filters on a timestamp. It is a warning and not a failure, since
  "all that is kept" is a fair thing to ask for.
- **Clocks.** The days are counted back from the newest partition if that is earlier than today, so a clock that is years ahead drops no more than a right one would once tonight is loaded.
  The price is that a table which is no longer loaded never empties.
- **Proofs of death.** Rule 6 needs a record that a load is dead, and a node may come back after months. A load's id now has the version at which it began, and one number in
  the head stands for all the proofs before it. A forgotten job still leaves one key, since its request id must stay used.

## What the benchmark got wrong first

It timed jobs by their status, and saw 12 to 25 s on the first night with idle cores. A site tells of a job's tasks only when the first has finished, so that was the wait for a slot.
Its small form first allowed the lead 1.5 times the first night's allocation, which is within the noise of cancelled tasks. With more splits in the history, not skipping loads gives 3.8 times, and the limit is 2.5.

## At full size

`TMPDIR=/dev/shm bench/run ninetieth` at `19e8598`, one run of 24 minutes on 32 cores: 90 nights, 5.2 million splits and 18,000 jobs. The test suite shared the machine during the ageing, and
other tests during both measurements, so the times are rough. The other two columns are single runs on quiet machines of 8 cores, at about `f1d1541`.

| | 90 nights | `--jobs 20 --outage 0` | `--split-mb 8 --nights 7 --jobs 4 --outage 0` | Target |
|---|---|---|---|---|
| Slowest of 20 jobs until its tasks are ready, three rounds, first night | 1.85, 1.15, 1.14 s | 5.7, 3.1, 2.7 s | 35, 29, 28 s | |
| The same on the last night | **3.26**, 1.71, 1.40 s | **4.5, 2.9**, 2.0 s | **31, 31, 26 s** | 2 s |
| Last over first, at the median | **1.49** | 0.93 | 1.07 | 1.2 |
| A job over all nights | 5.2 s | 10 s | **43 s** | 30 s |
| The ledger, a night | 0.83 MB | 0.23 MB | 0.22 MB | 5 MB |
| A wiped voter | 20 s | 18 s | 21 s | 300 s |
| The lead's memory | **2,273 MB** | 1,863 MB | 1,620 MB | 2 GB |
| A new lead, of 8 nodes | 2.0 s, no copy | 2.3 s, none | 5.6 s, none | 10 s, for 400 |
| Idle: a plain node, the lead, a voter | 0.9, **2.2, 4.7%** | **1.1, 5.9, 8.0%** | 1.0, **5.0, 6.2%** | 1% |
| Outputs' files copied for an outage of two minutes | 0 | | | 0 |

`bench/run outage --seed 71601 --scale 0.25 --speed 0.5 --earlier-nights 1` at `88c52ed` copied none of 200 earlier outputs in the full half hour.

## The targets that this run missed

These are single runs on a machine whose load average was 100 to 370. `--profiles DIR` saves the lead's profiles.

**The lead's memory followed the job over all nights, not the night.** With 200 jobs submitted its live heap was 370 MB, and at rest 114 MB. Just after the job over all nights it was 609 MB, and the resident size stays at its peak. That job has 722,000 batches,
and the lead made a record of a wanted task for each. It now lists 32,768 of a stage's maps at a time (`41fc91e`), which took a batch from 1,077 bytes to 371 in `TestAJobOverAllNightsHasNoRecordForEachOfItsTasks`.

| `braid lab ninetieth --jobs 4 --watch 15s --outage 0 --other-nodes 2`, and | The lead's memory | A new lead, to a first task done | A job over all nights |
|---|---|---|---|
| `--nodes 6 --files 120000`, before; 200 jobs at once; four cores | 1,656 MB | 2.7 s, no copy | 14 s |
| `--nodes 400 --sites 2 --unshaped --files 100000 --tonight 20`, after; all cores | 942 MB | **2.4 s, no copy** | 8.4 s |

The second took 12 minutes and at most 38 GB. The rows differ in more than the change, and the full form has not been run since.

**Twenty jobs in 2 s is still missed in the first round, and the cause is not proven.** The lead used 0.4 and 0.8 CPU seconds in the first 5 s of that round, on the first night and the last. The time goes to calls of the planner, seven or eight for each job at the largest site.
Alone, such a call takes 1 to 24 ms and a planner starts in 55 ms. In a first round the calls' medians were up to 222 ms. All sites then start their planners and their tasks' processes, and in the lab they share their cores.

| Tried | Result |
|---|---|
| Run the slots' processes at nice 10, so that planners go first | First rounds of 3.5 and 3.9 s, against 3.0 and 4.1 s (`--unshaped --nights 2 --nodes 6 --other-nodes 2 --jobs 1 --tonight 1 --files 6000 --watch 16s`). Taken out |
| Keep planners warm for minutes | Not built. It would help this benchmark, whose pause is a minute, and save a true night 55 ms |

The ratio of the last night to the first was 0.84 and 1.57 in the two runs above, so on a shared machine it is mostly noise. What the lead allocates for a round is steadier, and is 1.25 times the first night's in both.

**The wiped voter's 156 s did not come again:** a run of the same shape took 17 s. A member that is catching up now logs its applied index and the bytes of its snapshot every 10 s, so a next time will show where it stands.

## What is left

- A load into a table without partitions reads the lists of source files of all its site's loads, and a listing of an attached table reads all of that table's lists. Both grow with the table.
- A forgotten job leaves one key for good, 200 a night. That is meant: its request id must stay used, and its files must be known to be dead.

## Expiry and crossing commits under faults

`braid lab chaos` now has three sites write each day of a table at the same moment, all offering one equal file, while old days expire under jobs (`chaos/diary.go`). Its first run, seed 7201, found a bug.
A job waited for a load that was open when it was submitted, and that load's day then expired, with the seal that would have ended the wait. The job would have waited for six hours, and failed. `e7cca49` mends that.
The same seed then passed, with 18 loads that lost their race.
