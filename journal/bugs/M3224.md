# M3224: A failed load of unknown partitions holds jobs on sealed days, even after `seal --despite-failure`

Kind: broken promise
Status: open

## Who found it

The tester of the core.

## How it showed

A table needs seals. One night `braid load scans /share` finds its folder missing, as when a share is not mounted. `braid seal` of that night is refused, and advises `--despite-failure`. With that flag it succeeds, but the night's jobs still wait: "gave up a load of its files".
So does every job on older days, which the site sealed long ago and can add nothing to. `braid forgo scans day=...` is refused, and only a `forgo` of the whole table or a good load ends the wait. It showed in every run.

## The promise

docs/waiting.md: a failure holds no job if "its partition is sealed", and "`braid seal --despite-failure` forgoes them and seals the date". The load's own error says that no job "waits for a partition that this site has sealed".

## The cause

`Table.settles` (ledger/failed_load.go) asks whether the debt's partition is sealed. Here that is "", which stands for any, and is never sealed. `noteFailedLoads` (run/driver/late_loads.go) then finds that every filter passes it.
`Ledger.seal` goes by overlap (`shutOutBy`), so it refuses for a debt that it cannot settle. Likewise, a debt of a whole day holds a job on one sealed hour of it.

## The proposed fix

Do not let a debt that is known only in part hold a job whose filter is bounded, if the site has sealed every period that the filter passes. The debt must stay for other dates.
If that is too risky, have `seal --despite-failure` say that jobs still wait, and name `braid forgo TABLE`.

No fix has been tried. `check/bugs/M3224_sealed_day_waits_for_a_failed_load_of_unknown_partitions.py` shows it.
