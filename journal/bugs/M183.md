# M183: A panic in a lead ends the site's nodes one after another

Kind: crash or hang
Status: fixed

## How it showed, and its cause

It takes another bug, and none is known; the test plants one. Nothing recovered the panic, the next lead was sent the same orders, and no job was ever blamed.

## The fix

The decider is thrown away, its streams break, and the same node begins a new term (`site/crashes.go`). A job whose orders or plan panic three times is failed.
For a panic in the work that all jobs share, see [M234](M234.md).

## What it cost

Each panic ends the tasks under way at that site.

## The test

`TestAJobThatKeepsCrashingALeadFailsAlone` in `internal/node` fails without the fix. `TestALeadNamesTheJobInWhosePlanItPanicked` in `internal/decide/lead` has the blame for a plan, and fails without that.

## Attempts to break it

An independent reader built a lead that panics at random: before or after any news, in any question, and between the directives of one decision. Meanwhile loads and queries ran, four tables were made, and three nodes were drained, of which two were removed.
No process died, no job failed, and every table had the right rows. The third removal was refused, since the copies could not be read back just then. By reading, each question that a deletion or a removal rests on gives an error after a panic, and not an empty answer.
