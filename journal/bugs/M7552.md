# M7552: After a restore, a plain load ends the debt for loads that were made with --append or --replace.

Kind: wrong answer
Status: fixed

## Who found it

The tester of the fixes to logs and restores, at e57a74e6.

## How it showed

A restore, and then what its hint says. docs/backup.md: "Jobs wait for the files that a site loaded since, unless it has kept them". Promise 2: "A job never finishes while an input site's data is missing".

The hint says "load those files again", and names no flag. A nightly script's plain load does the same. Jobs then finish with no warning:

- A daily snapshot's second day had been loaded with `--append`. The plain load is refused with 3 and loads nothing, but the debt goes. The day is missing.
- `latest.csv` had been loaded three times with `--append`. Loading its last version pays for all three, and two are missing.
- A day had been replaced by a file of another name. The plain load adds that file, and jobs count both the wrong rows and their correction.

It repeated 2 times in 2. At a97ca6ca a restore left no debt at all.

## The cause

`putReceipt` and `filesAsDebt` in `internal/ledger/tabledb/receipts.go` build the debt from `Run{LoaderName: loader}`, so its parts lack `Appends` and `Replaces`. `payment.pay` needs those to refuse payment by a refused command, by path, and by a plain load. `byPartition` in restore.go also joins parts whatever their flags.

## The fix

A receipt keeps its load's `--append` and `--replace`, and the hint names the flag. A refused command pays for neither, a plain one for no replacement, and nothing pays for a confirmed file by its path alone.

A file that has changed since it was confirmed leaves a debt that needs `braid forgo`.

## The test

`TestARestoresDebtIsPaidOnlyByALoadWithTheSameFlag` in internal/ledger, and `check/bugs/M7552_reload_pays_a_restores_debt_whatever_flag_the_load_had.py`.
