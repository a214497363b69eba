// Package await decides which sites a job must wait for, on a table that is
// partitioned by date or time.
//
// A site that has fed a table owes every period of it from its first on, and every hour and label that it has a
// habit of, until it shows rows or a seal, or a declaration excuses it.
// A date that it delivers piece by piece stays open until it shows rows beyond it, or says that it is whole.
// A job needs all of that which it cannot be shown not to read. The
// caller builds the table's Dates, has the planner try the job's filters on
// their Candidates, and gives the outcome to Judge. The package is pure.
//
// # Tables with a watermark
//
// A site's watermark is the latest of these, rounded down to a minute:
//
// Source → Gives:
//
//   - Its rows, with `--lateness` → The latest time that two rows are known to reach, less the lateness. Braid knows each
//     file's first and last time, so this can lag by one file
//   - `braid load --through TIME` → That time, up to two days ahead. It never goes back, except by `braid declare --end`
//   - The `kafka.connect.valid-through-ts` of an Iceberg table's slowest sink → That time, less the lateness. The site's rows
//     then do not count. A sink that gives no time in three commits in a row is left out until it does
//   - A seal → The end of that date, unless it begins after both the watermark and the site's newest partition
//
// Rows do not count if they arrived before their own time (by over 14 hours, in a column without a zone), or while an earlier
// load is still under way. They never close the site's newest partition. A time without a zone is read as UTC.
//
// A site may name its partitions by any clock. Its last three days' rows bound how far that is from the column's. A date ends at
// midnight in UTC if those rows allow it, else at midnight in the job's zone if they allow that, and else as late as they allow.
// It ends sooner than in UTC only if rows fill several dates from end to end.
//
// The filter's upper bound → The job:
//
//   - Is the end of tomorrow, or sooner → Waits until every site has reached it
//   - Is later, depends on a table, is missing, or is a condition such as a pattern that samples cannot decide → Waits until every
//     site has passed the last midnight in the job's zone. It then reads the rows before the lowest watermark of all the tables
//     that it reads so, and those whose time is NULL
//
// That midnight is earlier by the lateness's whole days. If no site has come within 90 days of it, it is the one that begins
// the table's last day. A program, or a job with `--allow-partial`, reads later rows too. A job also waits for a date whose
// rows were dropped, until the site loads or seals it, unless it was the table's oldest.
//
// # Tables without a watermark
//
// A job waits for each site until it has loaded or sealed every date that the job needs. `--through` counts as a seal of all
// earlier dates. An empty file does not count, since failed exports leave such files.
//
// Filter on the partition columns → The job needs:
//
//   - Has an upper bound: `=`, `IN`, `BETWEEN`, `<` → Each matching date up to tomorrow in UTC, even if no site has it yet
//   - Has none, or depends on a table; or the job is a program → Each matching date up to today that some site has. If there is
//     none, the first that is due. If the table is loaded night by night, also each later day that is over and usually there
//     within six hours
//
// A filter may be any expression of partition columns and constants, anywhere in the query. What braid cannot evaluate excludes
// nothing.
//
//   - In an hourly table, a day needs each hour that is over and that the previous day has. An hour is over by UTC, or by the
//     job's `--time-zone` or the site's own clock if that is ahead.
//   - A date that every site skipped is needed too, unless that weekday is always missing. A filter without both bounds lets it
//     go if the table often has gaps, or if it was dropped on purpose.
//   - A bound over 40 days ahead counts as none. In January, `month = 1` matches today and tomorrow, so add `AND day <
//     current_date`.
//   - In an Iceberg table partitioned by `day(ts)`, a condition on `ts` counts. A pattern such as `ts::VARCHAR LIKE ...`
//     matches every date up to tomorrow, so add a bound.
//
// A site need not deliver a date if → Example:
//
//   - Its history begins later, or the date has expired → Lagos began on the 3rd
//   - It keeps other hours than the other sites → Lagos loads at 02:00 and Hamburg at 09:00
//   - The filter excludes every value that it has ever loaded → The filter is `region = 'eu'`, and Osaka has only `region=asia`
//   - It was removed or detached, or `--sites` leaves it out → Lagos has closed
//   - The table is declared `--irregular` → Sites load only when something happens
//
// A site whose rows were dropped must deliver those dates again. An unreachable site holds a job that needs its newest date,
// unless it has sealed that. When a late site's data arrives, the job starts once that site has loaded nothing for 5 s, and
// after a minute at most. A site that has been loading steadily for the last minute is given no such time.
//
// # Dates that come piece by piece
//
// If a site brought its newest date, or the one before, in three deliveries or more, the newest stays open until the site has
// two later rows, seals it, or states `--through` its end. So does a date that a stated time falls within, and any after an
// Iceberg snapshot's `kafka.connect.valid-through-ts`. A day that comes hour by hour closes with hour 23, unless the hours come
// piece by piece too.
//
//   - A delivery is a load, a commit, an hour's writing of attached files, or a listing that finds that one has grown.
//     Replacements do not count, nor do stragglers that come with a later date or after it. Each label, such as `region=us`, is
//     counted apart, but later rows of any label close the date.
//   - An Iceberg site whose last two dates were first listed together counts as piece by piece, if another site has streamed
//     later rows or has begun today.
//   - A month or a year is awaited only once it is over, and a table without dates never. Streams into those need a watermark.
//   - A job with an upper bound waits for an open day even before it is over. One without waits only if the day ended within
//     the last ten days, and the day before came piece by piece.
//
// # What counts as a date
//
// `day=2027-01-04`, `dt=20270104`, `ts=2027-01-04 05:00:00`, `month=2027-01` and `year=2027/month=1/day=4` are dates under any
// such column name, with or without `hour=` and `minute=`. `day=4` alone, a week number and seconds since 1970 are not. A date
// over 90 days from today and from every other may be a typo, so it does not begin its site's history.
//
// A site without date folders shows only the first and the last day in each load's rows. Seal the days between them.
//
// # Usual hours and labels
//
// A label is the value of a partition column that is no date, such as `depot=12`. A site must deliver its usual labels and
// hours on every date that it has not sealed.
//
//   - One is usual once the site has had it on three days in a row, or on its first two. It stops being so when the site has
//     sealed three days in a row without it.
//   - It is not needed on a weekday that always lacks it.
//   - A column whose values come and go, such as `customer=`, has no usual ones. Nor do NULLs and numbered buckets.
//
// # Tables with two dates
//
// In `due=2027-01-09/made=2027-01-04`, either date could be the one that advances each night. Jobs wait for the values of both,
// until `braid declare forecasts --date made` names one (journal/two-dates.md). A filter on `due` then needs that `due`, and
// every `made` so far. A night that a site has skipped is still awaited after retention has passed it.
//
// # Tables that need seals
//
// With `--seal-by`, a job also waits for every site's seal of each partition that some site has begun and that its filter does
// not exclude, and of each that the filter names. `=`, `IN` and a range of dates or of up to 10,000 whole numbers name
// partitions. A pattern, a range of text and an open range do not.
//
// # Warnings in place of a wait
//
// Here rows may be missing, but nothing shows what to wait for. The job has a warning, and so does any job that reads its
// output.
//
//   - Several sites have all paused for three dates or more, or no site has the date that is due and the table is not loaded
//     night by night. The filter does not name those dates.
//   - Every site has skipped a date, and the table's `--seal-by` columns hold no date.
//   - A site's newest date lacks a label that it had just before, and that is not usual.
//   - Some of a site's rows of a date were dropped, and have not been loaded or sealed since.
//   - All the sites that loaded the table have been removed, or one was removed by force after a load had failed. `braid forgo`
//     ends the latter.
//   - With `--allow-partial`, a site is unreachable and has not sealed the date.
//
// # Which partitions expire
//
// A partition expires by the date in its name. Within about a minute it is dropped at every site, with its seals and its
// records in the ledger. `retain` fixes which columns give the date, so run it again if the folder layout changes.
//
// Days are whole days in UTC before today. On 5 January, `--days 2` keeps the 3rd, the 4th and the 5th. If the newest partition
// with rows is older than yesterday, the days count back from that partition. So neither a wrong clock nor an export that
// leaves only headers can empty a table, and you must drop a table that is no longer loaded.
//
// Partition → Expires:
//
//   - `day=2027-01-04/billed=2027-02-01` → When both dates are old
//   - `day=2027-01-04/valid_to=9999-12-31` → Never, for the same reason
//   - `day=2027-01-04/valid_to=NULL` → By `day`
//   - `day=NULL/cohort=2019-03-01`, or one without a date → Never
//   - `month=2027-01-01`; likewise a week, quarter or year → By the period's last day
//   - `year=2026/week=53`, whatever the week's column is called, or a week's number under a month → Six days after that year or
//     month ends, since its last week may run into the next
//   - `fiscal_year=2026`, with or without a month; likewise a tax or school year, or a year alone with any prefix but
//     `calendar_` → A year later than it reads, since it may be named for the year in which it begins
//   - Attached files → Never
//
// # Jobs and expired dates
//
// The job → What happens:
//
//   - Is already running → It keeps its rows, and their space is freed when it ends
//   - Has a lower bound among the expired dates, on the partitions or on a column of times that follows them → It fails at once. With `--allow-partial` it runs, and is marked as partial
//   - Has filters that exclude the expired rows, judged by any column's bounds → It runs as usual
//   - Is any other, such as one without a filter → It runs without those rows, and warns. Jobs that read its output warn too
//
// Expired days still show the table's beat. So jobs wait for a kept night that every site has skipped even if it is now the
// oldest, provided that the table had days in a row before it.
//
// # Loads and expired dates
//
// A load skips files that would expire at once, so you can keep giving it the same growing folder. Braid knows no column bounds
// for skipped files, so only a filter on the partition's date excludes them, unless their day has just as many as have expired
// at that site. Braid counts the newest 40 such days, and takes older ones for unchanged. A day whose load had failed, or that
// jobs still wait for, counts as skipped once retention passes it. A load that has only such old files is refused, unless they
// end with the last day that its site has loaded.
//
// After you lengthen or end the policy, expired dates can be loaded again. Once one site has loaded such a date, jobs wait for
// the other sites too. Jobs that read it are warned until each of its partitions has just as many rows as expired, or until the
// sites have sealed it. Only seals end the warning for a date whose files were skipped, one that expired again while it was
// only partly back, or one before the newest 92 that expired.
package await
