# M150: A name gives the old rows after its request was repeated over a corrected view, and refused

Kind: wrong answer
Status: fixed

## How it showed, and its cause

Left over from [B9](B9.md). A view is corrected and the night is run again under its request id. The command fails, but `braid get NAME` gave the old rows with exit code 0 and a warning, and a query on the name
gave them without one. The client refused the repeat, so the cluster recorded nothing.

## The fix

Such a request means another query than it did, and is now recorded as a repeat with other SQL is: as a failed job of its name (`service/outdated.go`). That holds for a view or macro that has changed,
and an input whose name a later job has taken. Putting the view back and repeating the request takes the refusal back. A client that only sends a request without an id again, having lost the answer, is not refused.

A repeat over rows that were replaced or dropped leaves the name alone, on purpose. That job is still the answer to its own query over the input that it pinned, and promise 17b has its output stay there to be fetched, with a warning.

## What it cost

A write for such a repeat. The name then has no rows until a new request has run, except with `--last-finished`. An id that the client draws begins with `drawn:`.

## The test

`cmd/braid/testdata/repeats.txtar`, which failed without the fix.

## Attempts to break it

Independent readers repeated requests on real nodes after dropping or replacing tables, partitions, macros and inputs. The fix took the names from a sound night that was only run again ([M252](M252.md)),
and missed a corrected view if rows had been dropped too ([M253](M253.md)).
