# M295: A repeat that is refused for replaced, dropped or missing input leaves the name its old rows

Kind: broken promise
Status: open

## How it showed, and its cause

Left over from [M253](M253.md). A partition is dropped, and the night is run again under its request id. The command fails, as promise 16 demands. Promise 13 says that a refused submission counts as a failed job of its name, so
the name should then give an error. But `braid get NAME` gives the old output with a warning, and a query on the name gives it with none. After replaced rows, both warn.

`refuseIfRedefined` in `service/outdated.go` records only a repeat that would now be another query. docs/analysts.md says so, but that sentence is newer than the promise, and is no fix.
The rows are the right answer over the input that the job pinned, and are those that the name gave before the repeat.

## What was tried

Every such refusal was recorded. The reproduction then passed, but `cmd/braid/testdata/repeats.txtar` failed at `braid get carried_over`: a sound night that replaces a table after reading it lost its name merely by being run again.
That is [M252](M252.md), which is worse, since a scheduler reruns nights as a matter of course. It was undone.

Recording it only for the rows of loaded and attached tables was not built. It would still take the names from a night that is run again after retention has dropped a date, whose outputs cannot be made again.
A fix has to tell such drops from corrections.

## The test

`check/bugs/M295_refused_repeat_leaves_the_name_its_rows.py`, which is expected to fail.
