# M2920: A failed load stays owed if another site loads its file before the repeat

Kind: crash or hang
Status: fixed

## Who found it, and how it showed

The run of faults in `lab/chaos`. Three sites offer one file at once. Just after one of its nodes had been stopped, a site was refused that file, and yet owed it. Its seal was refused, however often the load was repeated.

## The cause

A refused command owes nothing for bytes that the table has. But only a success paid an earlier command's debt. So if a fault ended the first try, and another site loaded the file meanwhile, every repeat was refused and the debt stayed.
This was found by reading and then reproduced. The logs of that run were not traced.

## The fix

A refusal pays for the very files that it does not owe (`noteRefusal`), so the outcome no longer depends on whether a fault came first. If it owes none, it also pays for the folders that its loader had not searched, which the offer now names.
It pays nothing for a command with `--append` or `--replace`, which was to load the file in any case, nor for other bytes that had the same path.

## What it cost

An offer carries eight more bytes for each file and folder. Nothing new is stored.

## The test

`TestARefusedRepeatPaysForAFileThatAnotherSiteLoadedFirst` in `ledger`, and `check/bugs/M2920_refused_repeat_stays_owed.py`, which failed without the fix.
