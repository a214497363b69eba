# Watching the night without adding to it

**Problem.** Someone must see at 3 a.m. why a job is late. The facts lie with seven leads, their gateways and the ledger, at
the far ends of the very links that are full. A stage can have 100,000 groups, and the ledger keeps a month of jobs.

## Who asks whom

Leads could put flows and progress in the bulletins that they send anyway, but every night would pay for that, watched or not.
The page could call the public API for each job, but that is 200 calls over the links for each refresh. Neither was built.

Instead the node that is looked at asks each lead one question, at most every 1.5 s, and the lead sums up its own site. A job is
summed up where it is driven: totals over all groups, and the largest of every so many as a bar, so that a hot group is never
the one left out. 100,000 groups come to under 8 KiB, which a test holds. Of the ledger, only records newer than the last look
are read. The dashboard, the metrics and the doctor all go by this one picture, so they have one idea of what is wrong.

`go test ./internal/serve/web -run - -bench Looking -benchtime 1x -nodes 2`: seven sites, 1 Mbps and 200 ms apart, with 200 open jobs.
One run, with the machine's load near 400 on 32 cores:

| | Nobody looks | One page is open |
|---|---|---|
| The busiest link | 18.3 kbit/s | 20.5 kbit/s |
| Wait for the first picture, and the median wait | | 0.97 s, 0.35 s |

Those jobs all waited for one seal, so their sentences compress well; running jobs will cost more. The run had 14 nodes.

A dark site takes seconds to time out, and would set the pace of the whole page. So a look waits 0.4 s for a new answer and then
takes the one before. The doctor alone waits for everything.

## The expected finish

The first `Left` was the last placement's time, which is 0 while sites map and again once all groups are committed. Now it is
the longest of that, the slowest site's mapping at its pace so far, and the slowest link's unsent bytes at its rate. Stages that
have not begun count as nothing: their sizes are the planner's guesses, and an alarm that rests on a guess gets ignored. So it
errs early. It also knows nothing of task slots: on a starved machine, a demo job that ended 57 s late had first been
expected to be 6 s late, and the estimate slid until the end.

`braid explain` first had the planner's own forecast, in which each site reduces as much as it holds, whatever its links. A second
one used the real matching, but did not know which keys stay at home. Now the planner says what each site will hold, and
`place.Solve` places it on the measured rates. It has not been scored against real runs, and says that it is a guess.

## What the browser showed

- **No browser could connect at all,** nor curl. They ask for a TLS session ticket, which Go's clients do not unless told to, and
  the node had no key to make one. Every test had used a Go client. One now asks for a ticket.
- **The demo had nothing to watch.** At 1 to 50 Mbps its jobs took 3 to 6 s, about as far ahead as groups are committed. At 0.5 to
  3 Mbps a slowed link moved 1 group of 25. It now has a sort of 38 MB, over links of 1 to 5 Mbps.
- **Reducers move less than routes do.** When a link slows, most groups keep their site and go round. So the page lists new routes too.
- **False alarms.** Each new part is on one node for a moment, and raised "too few copies" in a healthy run. A job that waited for
  slots was said to wait for a link, because that link had the most planned.
- **A guess that was not needed.** Rows had `content-visibility: auto`, for speed with 200 jobs. One screenshot had a blank timeline, and it went.

## With 1,000 real nodes

The page had met such a night only as a made-up picture, in which trouble was rare and stood still. So Chromium watched a lab of 1,000
nodes while 200 jobs were submitted at once (`night --seed 5 --scale 0.3`), a site was cut and a node killed. One run of a minute, at a
load of 400 on 32 cores, which also starved a second site into darkness.

It was quick: the night's answer was at most 8.1 kB and took 0.24 to 0.95 s (1.4 s at first), and no script ran for 50 ms. It was not legible:

| A newcomer saw | Because | Now |
|---|---|---|
| No stages, in any of the three pictures that I looked at | The page featured the newest job, which changed before its stages had come | It keeps to one job until another needs a look more |
| 18 of 200 rows, all alike, all saying "running" | A queued job counted as running, and each sentence took a click | Open jobs are counted by what they wait for. One that has done nothing is pale |
| No shape of the night, and no end | | All jobs as hairlines, with the last expected finish |
| A job 0.5 s late above one 53 s late | Among equals, the newest came first | The latest first |
| "It is just beginning, or just ending", for 27 jobs | Their driver had not taken them up | It says so |
| From the doctor, one line of 600 characters | It gave the sentences of four held jobs | Their names, and one sentence |

The new page was drawn on the answers recorded in that run, and so is [its picture](../docs/dashboard-crowded.png); the lab was not run again.
`make demo` took 58 s after the build, at a load of 120.

## Logging in

A node's certificate names the cluster and not its address, so a browser warns, and people learn to click through. `braid dashboard`
checks the certificate and adds the token itself, and gives the browser a loopback address with a secret in it. The demo needs
that anyway, since its nodes are in other network namespaces. There are no cookies or sessions to get wrong.
