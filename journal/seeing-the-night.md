# The dashboard for an operator, the demo as a lab, and a late site's message

A review tried the page as an operator would, and listed twelve faults. It showed the present well, but not when the night ends, why a job had been slow, or who is late.

## Where the page gets history, tables and stale outputs

| Option | Why, or why not |
|---|---|
| Add them to the surveyor's picture | All pages at a node would share the answers. But the rules on who may see what would be written a second time, and stale outputs need the planner |
| Let the browser call the API | `braid dashboard` would have to relay the API, and its secret address would then be worth the user's token |
| **The node calls its own API with the user's token** (chosen) | Grants are applied by the code that applies them for the command line, as for Postgres and Flight clients |

The cost is that pages do not share these answers. So they are asked seldom: an open job's status every 4 s or so, tables every 15 s, and stale outputs every minute.
Their bytes on the links were not measured; `BenchmarkLooking` still covers only the night.

## What a node cannot know

- **A dark site's nodes** were counted only if the surveyor had asked that site before. A timer that asks would break the rule that an unwatched cluster pays nothing. The lead's notice, which is passed on anyway, has the count instead.
  So a node that joins or is removed causes a new notice. That was not measured on a large site.
- **Being cut off** looks the same as all other sites being down. With two or more of them, one cut is the likelier, so the finding says "seems", and sends the operator to another site.
  The page then hides the advice on restoring the ledger, which would be harmful if the others are going on.
- **Its own pause** looked like everyone else's silence ([M2050](bugs/M2050.md)).

## The message about a late site

With 18 hours missing, it spelled five in its first line and all 18 in a `seal` command, and first advised removing the site from the table.
Advising a seal of the whole day would be short, but would also close hours that the job does not need and that may still come. Naming only the first few would give a remedy that does not work.
So `braid seal` takes `FIRST..LAST`, and the message uses a range only where it expands to the very same names. The message begins with the load, which gives up nothing.
It suggests removing a site only when its missing partitions span five days; before, any six partitions did.

## The demo

It answers on a standing lab's socket, so `braid lab exec`, `event` and `down` work on it, and no new verb was needed. While it stays, it no longer slows a link by itself, which would undo the user's change.
Its jobs' deadlines went from about 20 s to 3 minutes, so that they outlast the cut that it suggests.

## What a new user missed

A trial in a browser found nine faults and five smaller ones. `TestALongNightHidesNothing` has them, but for the lab's address and the monitor's view, which have tests of their own.

- **One zone.** Partitions and messages are in UTC, so the page is too. The browser's zone would have meant rewriting times inside messages.
- **Failed jobs** have a list of their own of 500, and are counted before any list is cut.
- **A monitor** is told which dark sites a job waits for, since the banner names those anyway. The rest of the note stays hidden.
- **Tonight's work** begins after the last half hour without an open job. "Since the oldest open job" would fall each time that job ended. On a cluster that is never idle it covers the whole day.
- **The first seven seconds after a cut** now say why the page is empty. They are not shorter, since a site that has not answered yet is neither dark nor well.
