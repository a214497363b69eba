# Waiting for a late site with no set-up

**Conclusion.** On a table whose partitions have dates, a site is late if it had the dates before and lacks one that the job needs.
All distances are measured between partitions, not by a clock. The planner tries the job's filter on made-up partitions, so braid
parses no date filters itself. A pin is refused only by a change that takes something away, since loads that never stop starved it.
[docs/waiting.md](../docs/waiting.md) has the rules.

The ten days, and the rule that a filter without a lower bound needs only the newest date, have since gone: see [Waiting by default](waiting-by-default.md).

## The problem

Sites a, b and c had loaded yesterday. Site c was dark while a and b loaded today. A job on today waited for c, because c held rows of the
table, and finished with 2,000 of 3,000 rows when c came back. Its input had been pinned at submission. Only `declare --seal-by` prevented that.

## Who is late

| Option | Why not, or why |
|---|---|
| Wait for every site that has the table | It waits for ever for a site that began later, or has stopped |
| "Lately" is a load in the last days, by the clock | A backfill makes every site recent, and a wrong clock changes the answer |
| "Lately" is a partition in the ten days before the one that is needed | Chosen. Old data behaves as new data does, and a mistyped year is near to nothing |

Ten days, ninety days, six hours and one minute are judgements, not measurements; each constant says why. A gap in a site's past holds a job that names it,
because braid cannot tell a holiday from a lost night, and the wait is loud where the short answer is silent.

The code for declared seals reads `=`, IN and pairs of bounds out of the filter, and knows only DATE columns. It would have missed
`year=/month=/day=`, `dt=20270104` and every cast. So `await` makes up the periods around the newest, and three probes (1900, the next period, 2199).
The planner's test for pruning splits says which pass, and the probes tell a bounded filter from an open one. Building the calendar and judging it takes 18 ms for
seven sites with ninety days of hourly partitions (`go test ./internal/decide/await -bench .`, on a shared machine), without the planner's part. A waiting job
does that again only when a table changes.

**A wrong guess.** I took "not in the future" to be enough against mistyped dates. In a backfill of 2020, a folder mistyped as 2022 is in the past. It became the newest date,
no site owed it, and so it hid the site that really was late. A date that stands alone is now never the newest (3518bb6).

## Loads under way

A job waits for the loads that are open at its first look. They are written into its record, since a load that is given up leaves no trace and the next driver
would not know of it. Only the same files make up for such a load: where loads never stop, some later load always comes, and proves nothing.
I did not keep a record of every failed load. A refused file would then hold all later jobs, though the table is unchanged. That was [reversed later](second-tester.md#the-second-round): a failed load now holds the jobs that need its date.

## What the independent tester found

Five more ways to finish without a site's rows. Three are closed: a site's first file of today hid that it lacked yesterday, from a job without a
filter; an empty file, as a failed export leaves, counted as the day's load; and dropping all older days made braid forget that a site loads the table.

A second batch followed. Declaring seals made some jobs wait less than with no set-up, and a day of which every site had only the first hours passed
for complete; both now wait. In three cases waiting would often be for ever, so the job runs and carries a warning: a site that has stopped, a day
that every site skipped, and a date that comes from a subquery when no site has the day that is due. Marking those as partial was the other option,
but a closed depot would then have made every output partial for 90 days, and the mark would soon be ignored.

I first left the half-loaded day alone, since only a seal can show that a day is complete. The tester's answer was that braid often knows better: it saw the
load fail, the site is dark, a usual region is missing, or an administrator has just dropped that site's rows. Each of those now gives a warning too. None then made a job
wait, because a refused file must leave the table as it was, and a drop may be meant. A site that was late also gets five quiet seconds before the job starts, so that
a shell loop's first file does not release it. A half-loaded day with none of these signs still looks complete.

## The pin

A pin was a compare-and-swap on the table's head, which every load writes twice. Judging the input widens that window. Three sites of one node, 100 ms apart,
each began and committed empty loads without pause, and nine jobs asked for another day. These are the seconds from submission to the pin, in one run each on a shared machine,
with a throwaway test. With no loads, every variant took 0.1 to 0.3 s.

| The pin demands | Median | Longest |
|---|---|---|
| the latest version, as before | 5.1 | three of nine were still waiting at 15 |
| that the version's rows are all still there, checked under a guard on the head (ef7a554) | 2.5 | 10.9 |
| that a second key is unchanged, which only removals write | 0.65 | 0.67 |

I had expected the second to be enough. It was not, because the guard still raced with every load. The third is also the shortest. Writing that key is the
default (`advance`), and the five changes that only add opt out (`extend`), so a new kind of change is safe until someone thinks about it.

## Going on without a site

`--allow-partial` first seemed to need only a mark. But a late site is often dark, and a job waits for every site that holds rows of its tables, so the
remedy would have hung in the very case that it is for. A site that is both behind and dark is therefore left out altogether, and the mark says so.

The lab could have sealed what its sites lack. That is a write for each site and day, including days that no site has. It declares the table `--irregular` instead,
which operators need anyway for tables that are dated by something other than the day of loading.

## Names

`get NAME` now means the newest job, as SQL always did, and so does `drop NAME`: it would have destroyed the last good output just after a failure.
A job and a table cannot share a name. Refusing only the ambiguous query would have let any user stop all queries on a table, by naming a job after it. So the second to come is
refused, and the query is refused only if the two raced.

The independent tester then found four more ways to get last night's rows with exit code 0.

| Way | Now | Considered |
|---|---|---|
| Tonight's query is refused, so it makes no job, and someone else fetches its name | The refusal is recorded as a failed job of the name, and so are the jobs of its folder that read it | Leaving it to the submitter's exit code, which the fetcher never sees |
| A request id is used again with other parameters, and finds last night's job | Refused | Making the SQL part of the job's identity. That is never wrong either, but an id would no longer mean at most one job |
| The night is run again after a correction, and its request id finds the old jobs | The command fails, and asks for a new id; `get` and `status` warn | |
| A rerun finds a job whose name a later job has taken | A command that waits fails; one that does not warns | Letting a retry take the name back, so that an old backfill could displace tonight's rows |

The first of these fixes overshot, as the tester showed within minutes: rerunning an old night after any edit to its SQL took tonight's good outputs off their
names. A refusal now counts only if its request id is new or is that of the name's newest job, comments are ignored, and repeating the first request takes the refusal back.

**A wrong turn with parameters.** `--param zip=1067` also matched the text `01067`, as the literal does in DuckDB. `450d189` therefore passed a whole number after `=` or `IN` as
text, for DuckDB to cast. The tester then found that `--param m=1` no longer matched the folder `month=01`, which is far more common. No rule serves both, so a parameter is
again exactly the literal that it spells, and single quotes make it text.
