# Tests changed for waiting by default

All of these are stories in `internal/await/late_test.go`. Each expected a job to go on where it now waits, so each new expectation is stricter.

| Story and filter | It expected | Why that was wrong |
|---|---|---|
| c is a day late: BETWEEN to the month's end, and `strftime(day, '%Y-%m')` | no wait for today and tomorrow | E8 |
| c has a gap: `true`; c stopped in the middle of a day: `true` | a wait for the newest period alone | B4 |
| c stopped weeks ago, with and without a mistyped year | no wait | B17 |
| the data is years old: `day = current_date` | no wait | E9 |
| a mistyped a later year: `day = '2022-03-02'` | no wait for a date that the filter names and a has | E9 |
| c stopped weeks ago, among the doubts | a warning | It is now a wait, which the story of that name checks, so this one is deleted |
