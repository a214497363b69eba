# M680: A replacement whose notice reaches the ledger late fails a job that is submitted at about that time

Kind: broken promise (the job fails with a reason)
Status: fixed

## How it showed, and its cause

The tester who runs the recorded check found it in seeds 9330 and 9404, and repeated it. A site that was cut off, or whose ledger was slow, began a `braid load --replace`. A job pinned the old rows, heard of that load, started again and waited for it.
The replacement then took rows that the job had pinned, and was also the load that the job must not leave out ([M325](M325.md)). So such a job could only fail.

## The fix

A loader's notices now say whether it replaces, and the record of a late one keeps its arguments, its files' names and a time by which it had begun (`ledger/overlooked.go`). That time is a node's, when it had the notice, and errs on the late side.

- The job takes the latest version if it has lost rows only to such replacements, or to their repeats, and those began before the job was submitted or retried. A prompt notice would have given the same.
- Otherwise it keeps its pinned rows, if all the site's late commands were replacements and the load has only partitions in which the job has that site's rows.
- In any other case it fails as before, since it might be short. [M721](M721.md) is such a case.

## What it cost

A job may give the old rows where a prompt notice would have made it wait for the new: if the site's clock is or has lately been ahead, if other pinned rows or a column have gone too, or if the replacement was repeated with both other paths and other names.
Those rows are whole, and were the table's when the job was pinned. The site's time is compared with the job's, so a site whose clock was behind, and is corrected during the cut, may give a job a replacement that began just after its pin.

`LoadCommand` has the new field `replaces`. A delay's record has two new fields, a committed load keeps its `Arguments`, and a job notes every retry's time. The disk format is still 4; a late command that an earlier release recorded counts as adding rows.

## The test

`TestAJobThatStartsAgainForALateReplacementHasTheOldRowsOrTheNew` in `internal/driver`. Its seven cases that must finish were seen to fail without the fix. With the tester's script, the jobs gave the new rows where the replacement began first, and the old ones where it began after the pin.
The recorded check's seeds were not run again.

## Attempts to break it

On real processes, another tester ran late replacements under a cut, with right clocks, with the site's clock 20 s behind, and with the driver's site restarted. No job mixed old and new rows. A lone replacement from before the job gave the new rows, and one from after its pin the old.
Three cases in which the job used to fail now finish otherwise than with a prompt notice, or against its pin. It read a replacement that began after it was running if the same command had run idly before it (M880), or if the site's clock was steadily behind and another load made it start again (M882).
And it waited for the repeat of a replacement that had been stopped before its pin, and then gave the old rows, if that began after the submission or if an unread partition was dropped (M883). A clock that is ahead, and heirs, were only read.
