# Declare the night's date, and wait for what cannot be read

## The problem

Package `await` made two guesses, and each fix of one brought the next bug.

- **Which of two dates comes with the nights?** It went by names, by which date had more recent days, by whether nights slide or converge, and by rounds of loads
  (M135, M262, M291, M316, M393, M506, M546). [M547](bugs/M547.md), a wrong answer, and [M594](bugs/M594.md), a needless wait, have the same partitions, so no guess can serve both.
- **Which day does a pattern of an Iceberg time name?** It scanned quarter hours, then minutes and seconds, then parsed the filter's own formats (M265, M290, M317, M318, M703).
  A day has 86 billion instants, so [M404](bugs/M404.md) was left.

## The rule

Each date gives a *reading* of the table, in which it is the nights' and has the hours. Without a declaration a job waits for what any reading waits for, which includes the true one.
`braid declare --date` leaves one reading. In a reading, another date counts only for a filter that bounds it, and an upper bound on it also names the nights whose partitions it passes ([M930](bugs/M930.md)).

A condition on a time that braid cannot decide rules out no day. It is probed at 306 instants of each far-off sample day. If it holds there, it is open to the future, as `hour(ts) = 6` is.
Otherwise it names every date up to tomorrow. A probe can so only show that a filter is open, and an error or a subquery counts as not seen.

## Where the first design was wrong

- **"A date that is 90 days farther from the present is no night's" is a guess too.** Load last year's nights with a date of expiry a year after each, and the expiry is the nearer one.
  `TestLastYearsNightsAreAwaitedBesideADateOfExpiry` has that table. So distance only keeps a date from counting beside the nights', and old cohorts that differ by site need a declaration too.
  An identifier is passed over only if it is a bare number, has one value at each site, and is that far off. Without the last, `made=20270103` at one site and `made=20270104` at a new one would hide a late night.
- **A declaration alone does not settle M316.** A partition expires once both of its dates are old, so a site that looks farther ahead keeps older nights, and the other seemed to have skipped them, with one more each day.
  "Nobody is late with what has expired" now holds for a value of any date. As before, a night that was really skipped stops holding jobs once retention has passed it.
- **`ts IS NULL` cannot rule out the dated partitions,** though no row of theirs passes it. A late site's night may bring rows without a time. It counts as no filter.
- **A new declaration replaced the old one.** So the remedy `declare --date made` would have ended a table's `--seal-by` unseen. The date is set apart from the rest.

Probing every 61 seconds was considered, and not built: it is about five times the calls, and gives an hour's partition only 60 instants.

## What it costs

One `declare` for each table with two dates whose sites differ in one of them. Until then even a sound night waits, and `doctor` warns. A pattern of an Iceberg time needs an upper bound beside it.
So does a condition that names no day but holds at none of the probed instants, such as `strftime(ts, '%H.%M.%S') = '12.34.56'`. Tables with one date are judged as before.
A table's filters are tried once on the candidates of all its calendars, so the planner is asked two questions where it was asked up to six. Its time was not measured.

## How it was checked

The random judge of late sites (`check/bugs/J1_random_late_sites.py`) has no table with two dates among its 14 usual worlds. So 16 that have one were played too, M930's among them, and none of their 433 checks broke.
The usual worlds were played twice. The first run shared its cores with the planner's tests, and 12 checks that a job finishes within 30 s of its rows broke, all on tables with one date. With the cores to itself, none broke.

An independent tester (a model) then spent about 20 minutes on real nodes, with 11 tables: dates as text, as numbers and as year, month and day, three dates, hours, cohorts, seven kinds of filter, retention, a restart, and three remedies.
Two answers were short. A skipped night was let off by retention, which this entry had accepted ([M1220](bugs/M1220.md)), and a second date that sometimes equals the first was not seen at all ([M1222](bugs/M1222.md)). The rest held.
The rule for patterns of a time was only read, and no Iceberg table was tried.

[The changed tests](changed-tests/two-dates.md) are listed.
