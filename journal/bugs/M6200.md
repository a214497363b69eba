# M6200: A disk that refuses writes for two seconds is taken for a lost log, and the site's jobs wait for an operator.

Kind: other promise
Status: fixed

## Who found it

The tester of the core, at a97ca6ca.

## How it showed

Other promise. One ordinary fault: the disk under most of a site's log is read-only for a moment, as when storage changes paths. At a site of one node that is a single disk.
docs/maintenance.md says that such a node "deletes nothing, and returns when it is healthy". docs/ledger.md holds jobs only "if most of those voters lose their disks". Promises 32, 96 and 102.

The data folder of a site's only node is made read-only, and then writable again. After 1.5 s the node logs "the member's files are corrupt: the database is damaged: failed to open database", though no byte has changed.
Once the disk works, the site begins a new epoch of its log "from a copy that may lack writes". The site loads again, but a job on its table waits with "site c may have lost its newest loads".
By the code and the manual, that holds for every table that the site loads, until an operator loads its recent files again and runs `braid forgo`. But nothing was lost. The jobs should run by themselves. It repeated 3 times in 3. It is new: c29452b6 passes.
The false verdict also showed, 4 times in 4, when ext4 itself turned read-only under one voter of two or three. There the others went on, so it did no harm.

## The cause

`findRot` in internal/ledger/voter/replay.go means to pass over errors of the system. But `checkApplied` (applied.go) opens the database for writing with `backend.NewDefaultBackend`, which panics with a bare text if it cannot.
`catchPanic` turns that into "the database is damaged", with no `Errno` in it. `hold` (tenure.go) then marks the seat as lost and never tries again, and `hopeless` (site_lead.go) counts it. By reading, any other failure to open the file does the same.

## The fix

`checkApplied` now reads the database without opening it for writing, and keeps the system's error. `findRot` first reads the whole file, so that a read which fails in a mapped page is not taken for damage either.
One function, `provesNothing`, tells such errors for the check, the succession and the salvage.

It costs nothing.

## The test

`TestADiskThatCannotBeReadIsNotTakenForAnEmptyOne` in internal/ledger/voter has the same rule for a succession, and `check/bugs/M6200_disk_that_is_read_only_for_seconds_is_taken_for_a_lost_log.py`.
