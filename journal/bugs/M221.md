# M221: With two sites, the repeat of an unconfirmed `drop` or `cancel --all` passes for done

Kind: lost data
Status: fixed

## How it showed, and its cause

While one of two sites is dark, these commands take effect but fail, and say to run them again ([M170](M170.md)). The repeat found nothing left to do, and so did not ask the second site. `cancel --all`, `--user` and
`cancel FOLDER` then succeeded, and `drop` said "not found". The loss of the first site would have brought the jobs or the rows back.

## The fix

Those commands say that there is nothing to do only once the second site has every change so far (`service/second_site.go`, `cmd/braid/cancel.go`).

## What it cost

While one of two sites is dark, they give up after their `--patience` even if there never was anything to cancel or drop. `JobsRequest` has a new field, `confirmed`.

## The test

`TestARepeatThatFindsNothingToDoConfirmsNothingAtOneOfTwoSites`, which failed without the fix for `cancel --all`, an output and a table.

## Attempts to break it

An independent reader cut one of two real sites off, with 40 jobs waiting for it. `cancel --all` at the site without a majority failed. At the other it cancelled all 40 and exited with 5, as did a repeat with `--user`.
Once the link was back the repeat succeeded. The link's return in the middle of a repeat, with the second site draining, ended it with success.
