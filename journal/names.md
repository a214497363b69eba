# What a name means

**The problem.** Testers found six ways in which a name gave an older job's rows with exit code 0 ([V3](bugs/V3.md), [Z13](bugs/Z13.md), [V8](bugs/V8.md), [T6](bugs/T6.md), [Z12](bugs/Z12.md), [P2](bugs/P2.md)).
Five had two causes. Some code folded a name's case and some did not. And the newest job of a name could leave the history before an older one, which then passed for the newest.

## The newest job

| Option | Verdict |
|---|---|
| Keep a newer job's record while an older output has the name | This was the old rule. It missed older jobs that were still open, that could be retried, or whose output had lost the name but was still kept |
| Store the newest submission in a record for each name | Not built. Every submission would write one more key, names would need an expiry of their own, and ledgers of earlier formats would have no such record. A name would also point to a job that `braid status` could not show |
| Keep only the newest job while any older one is there | Not built. A refusal can be withdrawn, and the failed job before it must then still be there |
| **Forget a name's jobs in the order of their submission** | Chosen. The index of names already has that order, so nothing new is stored, and old ledgers follow the rule at once. It is checked in `Ledger.Forget`, and needs no guard, since no job can be added before another |

The cost is that a job which waits for weeks keeps the later jobs of its name in the history. A name whose newest job an earlier release has already forgotten cannot be mended.

## Case

Names of jobs fold as DuckDB's do, in A to Z only. The record of a name's last output now has the folded name as its key. Records of earlier formats keep the job's spelling, and the newest of a name's records counts, so no upgrade step rewrites them.

Loaded tables fold all of Unicode, and the hash of that form is in every key of a table and in the id of every load, which nodes store with their files. Changing that fold would have meant renaming all of those.
So a load is refused if its table is stored under a spelling that SQL takes for another name. We also thought of letting a dropped table take a new spelling. But a running job may still have the old version pinned, and reads its name from the same record.

## Which refusals count

A refused repeat of an old night must not take tonight's output off its name ([late-sites.md](late-sites.md)). That went by the request id alone, but ids such as `night-$(date +%a)` come round.
A digest of all parameters would not tell the two apart either, since they may be the same every night while the date is written into the SQL. So only the same dated parameters, or the same work, show an old night. Every other refusal counts.
