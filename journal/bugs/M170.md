# M170: With two sites, a cancel, a revocation or a change of policy is confirmed by one site alone

Kind: lost data
Status: fixed

## How it showed, and its cause

After [H8](H8.md), these waited for the second site only while it answered. One that was made while that site was dark was reported as done. If the first site was then lost, the restore
from the second brought back the job, the token, the dropped output or the shorter time for keeping outputs.

## The fix

`cancel`, `retry`, `forgo`, `drop`, `remove` and changes of users and policies wait for the second site as a load does (`service/second_site.go`). The change takes effect first, and the error says so.
`cancel --all` does not let unanswered cancels hold up the rest. A user who renews their own token repeats the request with the new one, where it was enough that the token worked.

A submission now waits for the second site while that answers. While it is dark the job is still accepted, since it must be able to wait for that site; that is [M224](M224.md).

## What it cost

In a cluster of two sites, those commands fail after their `--patience` while the site with few votes is dark, and a submission takes one more round trip. Nothing with one site, or three or more.

## The test

`TestOneOfTwoSitesMakesAChangeButDoesNotConfirmIt`, which failed without the fix.

## Attempts to break it

An independent reader ran `cancel --all` on 40 waiting jobs while the second site was down. All were cancelled, and the command was not confirmed. But its repeat succeeded, and that of a `drop` said "not found",
which is [M221](M221.md).
