# Journal

Each decision, with the problem, the options and their numbers, and the wrong guesses. To read only four: [placement](placement.md) is braid's own idea,
[pacing](pacing.md) keeps its links full, [keys left at home](keys-at-home.md) is a good idea that lost, and [checking a copy](checking-a-copy.md) is a wrong answer.

[Bugs](bugs/README.md) has one file for each bug of the review of 99beb76, and for each that was found since.

## Placing the work

- [Placement](placement.md): a smooth min-max model gives seats, prices and relay trees; groups are matched by kind and committed a few seconds ahead
- [Many sites](many-sites.md): a matching among 64 sites, by shortlists and fewer repairs, and outside the lock
- [What the work on the links gained](shorter-night.md): `backlog` is 1.06 times faster, not 1.3; another trade's night 1.2
- [One market for all jobs](one-market.md): the largest job posts what a byte on each link costs it, and the others pay; 5% faster, since the links that bind were full already
- [Jobs that others wait for go first](chains-first.md): their rank said so, but two quotas of slots went before it
- [The first bytes of a cold night, and its small jobs](first-bytes.md): where their 12 s go; a burst goes first, behind the job that can send soonest
- [Why the cold night had become slower](cold-regression.md): one planner rule, found by each job's bytes; what placement, fewer bytes and small jobs still lack
- [Planning the whole night](whole-night.md): a miss; three changes to asking gained 10% in the simulator, a real night with them lost up to 13%, and they were out until the real cause was found
- [One price for a core and a byte](one-price.md): one rule for coding, packing and asking, in place of four thresholds; its gain is not shown
- [A cold night's head and tail](cold-head-and-tail.md): several splits to a map without losing reuse, tasks queued at nodes, shorter combines and earlier races
- [Half an hour without the largest site](outage.md): the endless traffic was probes; pieces now wait where the dark site's return will want them
- [The second copy](second-copy.md): funnel the pieces through the site that will take the copy
- [Chains of jobs](chains.md): cut a filter's output, read an output as a copy of itself, and divide a staging table by a key
- [Shared uplinks](shared-uplinks.md) (deleted since): an uplink shows when links trade rate at a constant sum; knowing it gains the benchmark nothing
- [Flapping](flapping.md): a link's history, not a switching cost, tells a flap from a fall
- [Drift](drift.md): work leaves a fallen link in 2 to 4 s; what is lost is the idle start, multiplied; what real link speeds found
- [Single exchanges that braid was not tuned on](untuned-exchanges.md): three of six are within 1.2 times their ideal; quantiles were shuffled once each, and first probes swamped an uplink
- [Sampling](sample-after-map.md): sample all map output, with one lot for each key
- [Ten mechanisms that served one-minute runs](ten-mechanisms.md): real runs were no slower without them, so eight are deleted
- [An early start and a short tail](early-start.md) (mostly deleted since): cut groups from the first wave, name runs later, and send heads only on links that would be idle; the worst idle time was in the middle

## The links

- [Pacing a link](pacing.md): steer one-way delay to a short standing queue, which also measures the rate; unpaced TCP made round trips up to 19 times longer
- [Busy gateways](busy-gateways.md): tasks at nice 5 and a gateway for each link; kernel timestamps for the pacer gained nothing
- [Several gateways for a link](several-gateways.md): a job over 2 Gbps takes 46 s where it took 79; one estimate of the rate, and why carriers need a floor
- [Small copies](small-copies.md): several at once beside jobs, since a drain waited behind them; what else made three runs of the check miss
- [Lossy, long and fast links](bad-links.md): a longer horizon gained nothing; a receiver writes files side by side
- [A budget for probes](probe-budget.md): a site probes only the links that its exchange pays for
- [Less filler](less-filler.md): faster links are probed once a minute, which halves the filler and saves no time
- [Dense text](dense-text.md): a slower coder for text where cores would wait for links; 7 to 26% fewer bytes on jobs with text
- [Carrying parcels](carrying.md): one ordered stream of small batches over many connections, in place of a request for each file
- [Paths](paths.md): leads watch the links and every node breaks its own stuck connections; TCP's timers killed slow readers

## Fewer bytes

- [The planner](planner.md): bind DuckDB's tree to a small algebra, give up in small pieces, and let DuckDB check every stage
- [A strict binder](strict-binder.md): known shapes only, orders as row numbers, and a fuzzer that mutates hand-written queries; what it found, and what only reading did
- [Named rules](planner-rules.md): each rewrite has a name, an example that is run, and a near miss; 5,715 recorded plans stayed the same
- [Moving to DuckDB 2.0.1](duckdb-2.0.1.md): a patch release changed the syntax tree and the meaning of a HAVING
- [Containing the planner](containing-the-planner.md): it runs in a child with limits on CPU time and memory; a driver's crashes count only on the runtime's own evidence
- [Join order within a task](join-order.md): DuckDB reordered braid's joins without statistics; it now may only where unsplit SQL has commas
- [Sending less](sending-less.md): what sieves, copies, bars and the rest each save; hope for a sieve, never for a copy
- [What each saving costs](cost-of-savings.md): bytes against CPU time, and the link rate at which they break even; bars and late columns now go by the rate
- [Savings at 60 TB](savings-at-size.md): a copy too large for a task is read by ranges; and the planner had counted one split's keys for a whole site's
- [No cliffs in the planner](cliffs.md): a Bloom filter that gets coarser, hot keys by bytes, and quantiles by sorting; a test of the plans at every size
- [Keys left at home](keys-at-home.md): 31% fewer bytes and 15 s slower, since the largest site must send its rows once either way; removed
- [A small table, once](small-tables.md): a finished job's copies stay on a shelf, and senders ask by hash
- [Pieces as lanes](lanes.md): braid's own codec in place of Parquet, which keeps every type and is 3 to 70% smaller
- [Packed parts](packed-parts.md): the second copy is coded against the receiver's piece, and rebuilt to the same hash
- [Asking before sending](asking.md): only a site whose minimum or maximum can win sends it; a fifth fewer bytes for such a rollup, but no shorter night was seen
- Sending a key once (only this line was kept): a dictionary for each link could save 4 to 16% at most, and nothing of the largest jobs; not built

## The night, and its size

- [Runs at scale](runs-at-scale.md): the largest real runs, the simulated 60 TB night, and how far the simulator is off
- [Feeding the links](feeding-links.md): only the large jobs that the links need go before small ones; why `backlog` misses its targets
- [Slots during the night](night-order.md): two thirds of the slots' time keeps the links full, and small jobs run beside the slots; bursts and deadlines
- [Small jobs at size](small-jobs-at-size.md): the links' quota starved them for minutes; now they go first in a long spell, which costs the night some time
- [Small jobs in a burst](small-jobs-in-a-burst.md): when all were overdue they took turns, and all ended late; overdue jobs now have an eighth of the slots
- [Every fixed size and timeout](fixed-sizes.md): what each does at 60 TB; nine broke, and six limits remain
- [Stored files](stored-files.md): the lead knows only the files in use, and audits the rest a page at a time; absence and loss; a connection fences the deleting of surplus copies
- [What an idle node spends](idle.md): wake-ups, not work; leads and members of the ledger now wait for news, and still miss the target of 1%
- [Sharing the disks](scratch.md): reserve by estimate, but let the first job evict the others; fail a job only on what was measured; rank by cost
- [Taking slots back, and sharing between users](preemption.md): pausing a task beats ending it, which is kept for when memory is short; one job beside 2,000
- [Ending a runaway](limits.md): stop a task at half of its node's room, and count running time as a clock that all sites share; the bad night
- [Work that jobs share](shared-work.md): a map of splits that a filter passes whole is the same for every such filter; whole stages seldom repeat
- [Workloads that braid was not tuned on](strangers.md): few slots set the time, and a chain of stages ran last; rank by the stages under way, and glimpse hot keys early
- [The kernel's CPU and memory](kernel-cpu.md): one locked DuckDB a child, Parquet v2 splits, half a slot for DuckDB
- [Scale](scale.md): the lead plans only what changed; the first, much reduced, simulations of the two large runs
- [Terabytes](terabytes.md): batches grow, cuts go in rounds, scratch goes when it has served, and the driver matches a window
- [The kernel's CPU time](kernel-cpu.md): the sorter groups rare keys, as packed words; a quarter less CPU, and every target missed
- [Checksums for DuckDB's spills](spill-checksums.md): summed in `pwrite` in place of software AES; a third to a fifth of the CPU
- [Rows from slices stay apart in a piece](sliced-pieces.md): the pack takes its base from there, and a staging table needs none
- [Slices' parts in line](parts-in-line.md): a family shares its bounds, and a range's tasks run on the node with its parts
- [Writing parts without DuckDB](parquet-writer.md): Parquet straight from lanes, in under half the time
- [The fixed costs of a task and a job](fixed-costs.md): a quarter less CPU in a small night, what asking costs a cold one, and why small jobs share no scan
- [The shuffle inside a site](shuffle.md): maps write sorted, indexed files; combines read ranges and merge in Go; the cut is gone
- [A thousand nodes on one machine](thousand-nodes.md): only a site's lead searches other sites for the ledger
- [A thousand nodes on 125 machines](thousand-machines.md): all answers right, in 108 to 116 s and 1.02 times the quarter's time; why a link stayed idle
- [A cold night on 71 machines](cold-night-at-size.md): where the time goes; 3.6 times the limit at real rates, by a head of tiny maps and a tail of large combines, and 1.26 times when links bind
- [Where the time goes in `warehouse`](warehouse-where-the-time-goes.md): 118 to 146 s when cold and 23 to 31 with copies; machines mostly wait for one chain of jobs
- [A shorter chain in the warm night](warm-night.md): rounds of consensus, tiny sends behind large ones and two wrong guesses of the planner; why no job begins on unpublished input
- [`warehouse` on separate machines](warehouse-at-size.md): two nights on 30 machines and where their time went; a day that failed on 250
- [The ledger after a long cut](ledger-after-a-long-cut.md): a site that returns waits a minute for its own member; open
- [`warehouse` on 250 machines, again](warehouse-at-size-again.md): the same day after the fixes, with a cold night beside it
- [The storm of handshakes](handshake-storm.md): why a slow lead was dialled all the more, and the bound on that; 600 nodes with 1,000 shippers on five cores
- [The night of 1 TB](terabyte-night.md): all answers right on 100 machines, in half the time and under half the CPU; fast links are still under half full
- [The night of 3 TB](three-terabytes.md): time grew in proportion and CPU time faster; the six largest answers were not checked
- [Fast links between separate machines](fast-links-apart.md): spare cores did not fill them, and plain TCP did better

## Keeping the promises

- [Orders and reports](orders-and-reports.md): drivers and leads compare pictures, so a loss needs no recovery path
- [Site leads](site-leads.md): heartbeats to a sticky lead, chosen inside the site; one question at a time, or overload feeds itself
- [What a job costs the ledger](ledger-writes.md): read locally and swap, so submit and publish are one round each; lists live in the ledger; compress connections, not records
- [Voters with old disks](old-disks.md): a count that rises while a voter runs, remembered by the others, tells an old disk before etcd starts
- [Keeping outputs](keeping.md): holders push repairs; timers only propose, and a ledger write decides
- [Absent or lost](absent-or-lost.md): a dark site is trusted for four hours; a surplus copy goes for two survivors that have never been dropped; the keeper works only when something changes
- [Manifests](manifests.md): the list of parts is a file and their sites are in the ledger; the story was larger than the manifest
- [Formats that can grow](formats.md): explicit keys, arrays that the decoder fits, a write that would erase a field is refused; formats 3 and 4 open, tested on real clusters
- [Where data may go](permit.md): one function, asked by all that choose a site
- [Residency as a constraint on the matching](residency-placement.md): column lineage, regions for each stage, and hash buckets for restricted keys
- [Late sites](late-sites.md): a site is late by its own partitions and not by a clock; loads that never stopped starved the pin
- [Watermarks](watermarks.md): a date that comes piece by piece stays open; a declared table goes by each site's second latest row, and by what it states
- [Waiting by default](waiting-by-default.md): a job needs every date that it cannot be shown not to read
- [Two clocks](two-clocks.md): a column's times and a folder's dates are no longer compared as if both were in UTC
- [The order of nights that have ended](order-of-nights.md): what the checks between nights did not see
- [Declare the night's date](two-dates.md): a site owes both of two dates until one is declared, and a pattern of a time names every date; four places where the first design was wrong
- [A job that reads its own last output](own-output.md): refused nights keep their turns, and a warning of a missing day ends with the run that adds it
- [The short way](short-way.md): a small job in four round trips, by working beside its first write and putting its checks into guards
- [Provisional pins](provisional-pins.md): a job's input is final when its sites have answered, so no clock orders a load and a pin
- [A load is owed from the moment that it begins](owed-loads.md): a failure held jobs only if it was reported; now it is success that must be
- [A failed load is a debt](debts.md): only the very files, or their own named loader, pay it; the guesses from disks, names and clocks went
- [Reading the ledger on the ninetieth night](history.md): mirror records and fetch only what changed; loads and seals commute, and other writers queue; retention
- [A table of 182,000 loads](many-loads.md): the version key is a log of changes; versions share arrays; memory needs folding, and what that should look like
- [Thousands of jobs that wait](many-jobs.md): verdicts from a table's outline; one watcher; a backlog goes a few at a time
- [A full ledger](full-ledger.md): the quota is braid's own and refuses only new work, since etcd's also refuses the writes that would make room
- [Checking a copy](checking-a-copy.md): a wrong answer under faults, and why verifying after the read was not enough
- [Reading after a drop](reading-after-a-drop.md): wait for the ledger, and only then read without it, by id and with a warning
- [A piece carries its run](runs-in-labels.md): rule 4 without an exception, so that any driver can go on with an exchange while a site is dark
- [Parting a job's router from its rules](router-boundary.md): facts first, then proposals; traces did not change, and a random router found a missing check
- [Parting a site's scheduler from its rules](scheduler-boundary.md): a view, checked proposals and a verifier of every task; traces did not change, and a random scheduler gives right answers
- [Fewer statements in the deciders](fewer-statements.md): 240 more than before remain; what else was switched off, and where each earns its place
- [Files that another copy of the ledger names](backup-holds.md): the newest backup and the second site keep files from being deleted
- [Old disks](old-disks.md): a disk is current only on proof, by seat and by era
- [Who belongs to the cluster](who-belongs.md): sites are records of the ledger, and a removal is one guarded write
- [What a replacement may take out](matching-replacements.md): files and folders match one to one
- [Owing by default](owing-by-default.md): a site owes each period, and each hour and label that it has a habit of; what only a seal can show
- [Partitions as values](partition-values.md): names are compared by their typed values, and a doubt never deletes
- [Knowing a file again](knowing-files-again.md): by its bytes and their length, whatever its path or the options
- [Doubtful files](doubtful-files.md): lines that may not be rows are refused, with one flag to accept them
- [DuckDB's bugs](duckdb-bugs.md): one table of optimizers to turn off, rewrites and refusals, and what each costs
- [Names](names.md): one way to fold a job's name, and its jobs leave the history oldest first

## Users and operators

- [Halving the manual](manual-halved.md): what was merged, moved and dropped, and why; [rough edges](rough-edges.md) has the rare waits that it no longer lists
- [Fitting a node to its machine](fitting-the-machine.md): fewer slots under a memory limit, not smaller ones; the unit loads BBR, and no sysctl is needed
- [The client](client.md): pings find a stalled node, every call is repeated, and those that destroy are aimed at what they meant
- [Loading](loading.md): the first identity of a file, its path and its bytes; tiny files cost a guess each, so they go in parallel lots
- [Loading again](reloading.md): refuse a file that resembles a loaded one; heal and replace by swapping loads; compare with a bounded part of history
- [Lists of splits](split-lists.md): files, pruned by load, page and split; a load's source files are listed at every site, since a digest cannot heal
- [Maps where their splits lie](locality.md): batches by home node, and checks of only the blocks that were read
- [How large a split is](split-size.md): it grows with its load, to 256 MB, once there is one for every slot; the reference night has 58,000
- [Spreading and resuming a load](spread-loads.md): nodes read what they can prove is the loader's file, and the loader does the rest; a rerun is a new load that takes over stored splits
- [Types on the way in](types-on-the-way-in.md): no two orders of loads give different answers, and a Parquet file's notes are heeded or it is refused
- [Small loads](small-loads.md): three rounds of consensus in place of seven, with the same rules for debts
- [Ingest at its limits](ingest-at-its-limits.md): a dark site that never recovered from overload, a million loads, debts in pages, and what still misses its target
- [What a load reads](ingest-reads.md): why loads and the doctor timed out at 100 machines, and the peak, the dark site and attached files measured again
- [Publishing and folds](publishing-and-folds.md): when a site publishes, barriers, and how small loads become batches and folds
- [The whole table](whole-tables.md): what a change may go by while a site is dark, the copies that a merge needs, and healing a merged load
- [Each site owns its ingest](site-ingest.md): a log at each site, cuts in place of provisional pins, barriers and folds
- [The site's log](site-log.md): two voters that can each go on alone, why a site waits for silent voters, and epochs inside revisions
- [A site's log against the ledger](logs-and-restores.md): either can go back in time without the other, and now that is noticed
- [A site that has fallen behind](recovering-from-a-backlog.md): merges go before jobs, and a job's questions no longer cost more as the tail grows
- [Following by ranges](following-by-ranges.md): the site knows which bytes of which file it has, and the follower asks it
- [Following a folder](following.md): new bytes are copied into a batch; why each row counts once through rotations; behind rsyslog and logrotate
- [Five quick gains in ingest](ingest-quick-gains.md): other loaders, recent notices, one write for an outbox, an index of files, and splits sent to their holders
- [Parsing once](parsing-once.md): a quick parser that never refuses, and statistics from a tap in the writer's query; why CSV stays short of 100 MB a CPU second
- [Reading text strictly](strict-reading.md): Go parses and DuckDB only casts, at 1.2 times the CPU for CSV; two parsers would have been faster, but must agree for ever
- [Attaching](attaching.md): a site's listing is recorded as loads, just before a job is pinned; Parquet stays in place under its hash, and text is converted once
- [Attached rows do not leave without a word](attached-rows.md): every file that a listing has shown must be accounted for, in place of seven lists of exceptions
- [A store that fails](store-faults.md): try a file again and then move its lot; an archived object holds only its partition
- [Iceberg and Delta](table-formats.md): the log stands in for a listing; iceberg-go reads only manifests, since the rest of it adds 47 MB and 140 ms to each start
- [Roles, Google and Azure](stores.md): the makers' own clients add 5 MB, and Go CDK would add over twice that; a metadata service is asked only on request
- [Equality deletes](equality-deletes.md): an anti join in the map, by keys that outlast their columns
- [Writing to Iceberg](iceberg-writes.md): a table property and an asserted parent make a commit happen once
- [Analysts' tools](analysts.md): a job pins another's manifest as a table; Postgres is a client of the API, on the node's own port
- [Tables in SQL, and dbt](sql-tables.md): every statement is a job; views are written out at submission; an adapter of our own, since dbt-postgres needs transactions
- [Postgres clients](postgres.md): the catalog is our own tables in DuckDB, since 84 of 136 clients' queries fail on DuckDB's; ADBC is bound by its own CPU
- [Exit statuses](exit-statuses.md): watch a program's processes with ptrace, in place of 1,417 lines that read its shell scripts; a failure that is meant needs `unchecked`
- [Confining programs](confinement.md): namespaces that braid sets up itself, input from a file, and Docker's list of system calls
- [Python functions](python-functions.md): the code travels in the SQL, so nothing reuses a replaced function; the finished plan is checked for repeated calls; DuckDB's chunks are not full
- [Environments](environments.md): built once by uv, and held in chunks at every site, so a new model crosses without its packages
- [Joining and leaving](joining.md): the authority's key stays on few nodes; removals spread by gossip; a drain is ordinary repair
- [A node cannot load as another site](signed-loads.md): sign records and check them where they are read, since no door holds against a voter; six ways round it
- [Watching the night](watching.md): one question to each lead, only while someone looks, feeds the dashboard, the metrics and the doctor

## Checking

- [The simulator](simulator.md): real deciders over toy rows, checked against the world's own account; seven bugs, and what it predicts
- [Chaos on real processes](chaos.md): crash points are files; faults stay within the promises, so any failed job is a bug
- [The independent check](independent-check.md): judge records of clients against the documents, without sight of the code; it found a wrong answer, lost input, a lost output, a lost copy that nobody replaced, a dead voter and a late drop
- [A second hour of ordinary mistakes](second-tester.md): the rewritten loader held; attached tables, programs, and loads that are under way or have failed did not; a verdict on each case that had only a warning; why a failed load now holds jobs, and what braid cannot tell from a correct use
- [Changed fault tests](changed-tests.md): reviewed by someone who changed none; those that were weaker are strict again, and one limit is still fitted
- [Power cuts, and a first set-up](power-cuts.md): hash the disks before the nodes start; ten cuts lost nothing
- [Finished work survives a restart](restart.md): labels and layouts are written down but never synced, and nothing that is found is trusted
- [One DuckDB for the whole cluster](one-duckdb.md): the library's own version is in the handshake and in saved labels; what an older DuckDB has left on disk
- [Behind firewalls, under systemd](behind-firewalls.md): a second set-up with all the upkeep; the doctor now finds a node that should be private
- [The security claims, one by one](security-claims.md): what was run against each, and the four that were false
- [Attacking the claims](attacks.md): eight holes closed, and later three more; messages are checked as they arrive, and only for what a reader cannot follow
- [Tidying](tidying.md): what was redesigned on reading it all again, and the bugs that reading found
- [Safer defaults](safer-defaults.md): what refusing each doubtful input would take, and why none was built yet
- [Testers' reports](testers): what independent testers (models) tried after 0e9a68e2, what held, and their untried leads
- [The failures of a recorded check](last-recorded-check.md): why twelve of sixteen seeds failed, and the two bugs behind some of them
- [Runs of CI](ci-runs.md): every full run since 0e9a68e2, and the cause of each failure
- [Why slow tests failed](failures.md): a cause and a fix for each failure in the record of results

## Measuring

- [What the fixes of disk format 9 cost](cost-of-format-9.md): small writes to SQL tables are about 8% slower
- [The baseline](baseline.md): the first whole version, and its figures
- [The lab's network](lab-network.md): shape at a router for each site, and delay in a process that outranks the nodes
- [Against Spark](spark.md): one command plays the benchmark on Spark; braid is 9 to 14 times faster, but only 1.2 to 3.6 on a starved machine
- [ClickHouse and bespoke pipelines](rivals.md): relays give most of the lead over one site; a static pipeline that is tuned to the jobs is about as fast
- [What the five rules cost](cost-of-the-five-rules.md): nothing that three pairs of runs can tell from noise
- [The night, small jobs and windows on 32 quiet cores](night-against-571efa79.md): a fifth less CPU than 571efa79 and half the small jobs' wait, but five times plain DuckDB's CPU
- [The benchmark `warehouse`](warehouse.md): the main job's score; a cold night at c29452b6 takes 114 to 126 s; the links' bound replaces the ideal
- [The full `days`, and the rivals again](days-and-rivals.md): a recurring night is 1.6 to 2.0 times as fast as at 571efa79, not 2.5; a cold night is about as fast as it was
- [Figures from earlier commits](earlier-figures.md): every scenario, Spark, the parts turned off one by one, the cliffs, and 1 TB
- [Past measurements](past-measurements.md): old commits against older ones, and what the fixes since 99beb76 cost
- [Tiers of tests](test-tiers.md): what `make test` leaves out, where the time of CI went, and types that may only shrink
- [Playing each slow test once](playing-tests-once.md): a whole run passed a third of the time, so outcomes are recorded under a hash of the code, and a failure stands
- [Dividing the ledger](ledger-split.md): 106 of 114 files formed one circle; the compiler now keeps tables from knowing jobs
- [The predictor](predictor.md): a real run's profile, enlarged; how well it predicts; the 5 TB exchange, and the reference night, one seed of it at full size
- [The reference night](reference-night.md): 60 TB simulated for three seeds; what made it slow to play; a third night from recorded tasks, and what that leaves out
- [Homes](slices-homes.md): the same two sites for each range of keys, as a constraint on the matching; stand-ins; keys that begin with a time
- [Homes in proportion to cores](homes-by-cores.md): charging both homes, adding the links' time to the cores', and keeping homes off slow links
- [Recipes](slices-recipes.md): what two jobs must have in common to share a slice; the sign of a NaN; what share of the bytes recurs
- [The twin](slices-twin.md): an output's second copy as a difference from the slices at its site
- [Slices in the ledger](slices-ledger.md): a hidden job that is in no listing and holds no rows, deletion that leaves nothing, and when the keeper drops or evicts
- [Reading slices](slices-reading.md): the choice is in the feed; the rule that checks it; going on without a slice; where slices lose
- [When slices are made](slices-waves.md): learning a job's next window, waves that halve, and a long window's first nights
- [Making copies by key](copies-making.md): when rows are sent, which dates are held, how keys and families are chosen, and listing attached tables by day
- [Work ahead](work-ahead.md): why the default night had few slices, yielding to the night, narrow listings, and a rival that hauls all day and wins
- [Simulating the day](simulated-day.md): copies made by simulated jobs; 60 TB takes 25 to over 100 minutes, beside a bound of 8 to 44
- [Reading copies by key](copies-reading.md): keys traced by lineage, names in the feed, columns that change, the planner's choices, and each one's gain
- [Summing first](slices-sums-first.md): slices for jobs that join a small table, use their date or filter on wrong clocks; why no table's hash is in a recipe
- [What slices gained](slices-measured.md): the first runs of whole nights, a lost site and 400 nights, with the targets that they missed
- [Reads with no job](direct-reads.md): run the query where a part lies, confirm the name meanwhile, and what stays a job
- [Uploads from a notebook](uploads.md): a transaction's change waits on the node, and is one statement at `COMMIT`
- [A dbt model is published last](published-last.md): the binder resolves its staged name, and it is copied only when a hook turns out to use it
- [Translating Spark SQL](spark-translator.md): SQLGlot parses, and a table of functions translates or refuses
- [A drain's rounds of consensus](drain-rounds.md): from 13 to 6, and a failed seed that they explain
- [What a process's start costs](process-starts.md): nearly half of the recorded check's CPU time; why its tasks of 40 ms take seconds
- [Flight SQL](flight-sql.md): the ticket is the SQL; DuckDB makes the batches
- [A quorum that lasts for seconds](short-quorum.md): a lost voter is replaced before anything is added, and what a new leader may believe
- [A drain's moves share writes](drain-batches.md): each load still moves by itself, and the heir groups the writes
- [Merged shapes](merged-shapes.md): states for top-n aggregates, compensated sums and digests; collated keys of GROUP BY; windows by range, not built
- [Lineage and grants](grants.md): grants belong to names and follow rows into copies; an administrator opens one version; a guard for every procedure
- [A write is one query](writes-as-queries.md): INSERT, UPDATE, DELETE and MERGE as a SELECT, without row ids; what DuckDB turned out to do
- [Statements in a folder](nights-with-state.md): a job is bound in its turn; the order within and between nights; dbt without temporary tables
- [Windows with few partitions](windows-by-range.md): cut the order into ranges, and correct their edges and totals afterwards
- [Deletion vectors](deletion-vectors.md): rows by their places, vectors inside a statement's own parts, a MERGE in one stage, and compaction at both homes
- [Moving SQL tables](moving-tables.md): a state table follows the copy of its key by day, so that a MERGE sends none of it
- [Tables as logs of segments](segments.md): one commit for each statement, masks in place of a file for each partition, pruning before the pin, and what compaction costs
- [Egress](egress.md): what a job's count has, why the cap is in bytes, and what the cheapest routes save
- [Residency for what is stored and served](residency-at-rest.md): one record of rules, found through lineage; every place that can hold a value; the search for marked values
- [Seeing the night](seeing-the-night.md): where the dashboard gets history and tables; a node that is cut off or paused; a late site's message; the demo as a lab
- [The files that log owners have](ordinary-files.md): names, framing, compressions and Avro; why ORC is refused; a library that missed a cut
- [Types that drift](type-drift.md): each load lists the widenings that its values allow, and a table keeps those of all
- [Where the new file features meet the others](where-features-meet-files.md): an independent test; dates do not become text, and two holes in `--replace`
- [The night's forecast](night-forecast.md): four ways to find the busiest links, and how far off each is at a quarter and at half of the backlog
- [A job's history](job-history.md): waits by cause, in the write that ends the job; why a driver that was taken over records nothing
- [Stale outputs, late sites and failed jobs](stale-outputs.md): worked out on demand from versions and filters; alerts that go by name
- [Where Iceberg and monitoring meet the other features](where-features-meet-lake.md): three bugs in `get` to Iceberg, and what held
- [Noting the log's position before each acknowledgement](log-position.md): a note of the log's position before each acknowledgement
- [One budget for a user's requests and answers](memory-budget.md): one budget for each user, over all protocols
- [Values that leave a site when nobody asked](values-that-leave.md): what bounds and errors take to other sites
- [Fourteen places where two documents disagreed](documents-that-disagreed.md): fourteen places, and what braid does in each
- [Dynamic filters](dynamic-filters.md): a small stage reports its values, and the job is planned again with them; left joins that wait
- [Joining at home](joining-at-home.md): only the keys are shuffled, to find the strays; what a held-back third showed; designs for cached proofs and unique keys
- [Braid against Trino, with enough cores](trino.md): TPC-H on 32 quiet cores, query by query
- [Rejected lines](rejected-lines.md): stored as hidden rows; a bad file holds only its partition; batches that come twice
- [Real logs that were refused](real-logs.md): Azure, NaN, Avro unions, untidy CSV, wide rows; which clients repeat a request
