# A job that reads its own last output

A new user's trial kept a running total in a folder, and met [M1020](bugs/M1020.md) and [M1021](bugs/M1021.md). The options below were weighed by reasoning; only the chosen ones were built.

## After a failed night

Night N fails, and night N+1 is refused. That refusal became the name's newest job, could never be retried, and so refused every later night. It was right not to skip N, but nothing could resume.

| Option | Why not, or why |
|---|---|
| Pass over refusals, once the last accepted run has finished | Night N+2 would then run without N+1. Only the first refusal in a row was even recorded. |
| Accept N+1 on its failed predecessor, so that it fails and can be retried | Our first plan. It does nothing for a night that is refused for a typo, which sticks in the same way. |
| Know a repeat by its SQL | A query that reads the day from another job, or from `current_date`, is the same every night. |
| List the refused request ids in the name's newest record | Chosen. Only the first may read the name, and the job that it makes carries the rest of the list in the same write. |

A job that does not read its own name empties the list. That is the way out for whatever cannot be repeated, and the error gives that command with the last finished job's id.

Three more things stood in the way of a repeat.

- It failed for having lost its name. It now goes on if the name's newest job has failed too, since the name then gives no rows. If a later job has an output the command still fails,
  or a scheduler would export another night's rows as this one's. But it first restarts a job that the total reads.
- It was refused if any earlier night had read rows that have expired since, which is true of every old total. A run that has not finished is now judged without its predecessors.
- The job that feeds the total goes on each night, and its replaced outputs were dropped after a minute. Finished is final, so those nights could never run. The keeper now spares them.
  It spares only what the total reads directly. A finished job behind a failed one in between can still be dropped, and then it takes the way out.

Braid cannot tell that two request ids are one night. So for such a job no message advises a new id, and those that did now warn against it.
A second id that is tried while the job is stuck joins the list too, so the error says that each id counts as a night.
Two nights that are submitted at the same instant may read the same predecessor, as they always could.

## An independent test

A model that did not write the change spent about twenty minutes on what the section above leaves open.

**Two nights at one instant do not read the same predecessor.** That was a wrong guess. The fence against late copies of a request turns the second one back, and its client sends it again.
Six at once, from two sites, read six different runs. Only a caller that sends no call header, and so is not braid's client, goes round the fence.

**A second id for a night** ([M1300](bugs/M1300.md), [M1302](bugs/M1302.md)).

| Know a night by | Why not, or why |
|---|---|
| Its SQL | A sound night on a staging table has the same, and in a folder the date may be in another job's. |
| The partitions that it reads | A sliding window reads most of them again. |
| All its parameters | `--param region=eu` is the same every night. |
| Its parameters, if one is a date | Chosen. A date that never changes, and a job that replaces a date's rows, need `--any-dates`. |

The refusal is not recorded under the name. The name has that night's rows already, and a recorded one would hold up every later night.

**A night that was never submitted** ([M1301](bugs/M1301.md)).

| Find it by | Why not, or why |
|---|---|
| The step between the nights' dates | It would refuse a job of working days every Monday. |
| Unread rows between the dates, at submission | Tonight's rows may not be there yet. The refusal would also need a record that keeps no turn, or it would block the missing night. |
| Unread rows before tonight's, at the pin | Chosen. The job fails like any other night, and going back to the last run is the remedy. It costs two plans for each dated table. |

Our first version compared a run only with the last one. It would have failed the night after one that was made up out of order, and checked nothing after going back. The search now goes back until a run took the date.
A total that takes only some dates of a table, such as a week's last rate, fails without `--any-dates`. So do nights that are submitted together and arrive out of order.

**What was played.** Twelve totals, half of them fed by another job, ran nine nights each on three sites, with a kill and a cut. Before each night they drew a second id, no id, a skip, a cancel, two nights at once, or one night twice at once.
Without the fixes 4 of 4 totals went wrong with exit code 0. With them all 12 ended right. The first such run showed that a second id for a failed night was told only to retry it, which a skipped date makes useless; it is now told how to go back too.

[M1303](bugs/M1303.md) and [M1304](bugs/M1304.md) stay as limits.

## The warning of a missing day

A total that was first made from the whole table is warned that the next day is due and has not come. Every later run inherited that sentence.

To end it once the day has been loaded would be wrong, since a total that passed over the day lacks it for good. To end it for any reader that also reads that day would be a guess about what the query does with the two.
So it ends only for the next run of the same name or table, if that run or a job in between has the day in its pin, and has a scan that passes the day and rules out the table's earliest.
A scan that may read every partition proves nothing, since it may pick another night by a timestamp in the rows. A warning that stays is reworded, since the day is loaded by then.

Warnings are stored as sentences, and the driver parses them. Records of their own would be neater, but the sentences in existing totals must end too.

A job also withdraws, at its pin, any such warning of its own that the wait has made untrue. [A dropped pin](provisional-pins.md) would otherwise leave one behind.
