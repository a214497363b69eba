# M590: A loader that is killed while its node waits for a silent peer's time leaves no sign

Kind: wrong answer
Status: open

## How it showed, and its cause

A tester who attacked [M556](M556.md)'s fix found it. One of a site's two nodes was paused, and shown as down. A loader reached the other and was killed 1.5 s later. A job then counted one of two rows, without a warning.
A loader's first request only fetches the site's time, and its second is the first to be recorded. Fetching the time takes two rounds, which each wait up to a second for a majority. Since M556, that majority included nodes that had been down for under 30 s.

## The fix

The part that M556 brought is fixed for a node that was seen to go down (`Mesh.WentDown`). It is still called, since it may be back, but after 100 ms a round no longer waits for more answers than there are nodes up.

## What stays open

A node still waits for 2 s if half or more of those that keep the time are silent and it has not seen them go down. That is so in the seconds before they are shown as down, and for 30 s after it has itself started without them.
The tester's case, with the load begun just after the pause, still gave a short answer in its one run.
The node cannot tell silent nodes from ones that are about to answer, and to do without them would bring M556 back. The remedy is to record a notice before the time is fetched. That changes how loaders are ordered, and has not been tried.

## What it cost

Beside nodes that went down, each of a load's four rounds takes 100 ms for half a minute, where it took a second. A node that is back, is not yet shown as alive, and needs longer than that to answer may be left out, which is a case of [M394](M394.md). No format or protocol has changed.

## The test

`TestALoaderDoesNotWaitOutItsPatienceForNodesThatWentDown` in `internal/outbox` was seen to fail without the fix. The tester's case was rerun on real nodes, and passed.
`check/bugs/testdata/internal/outbox/bug_M590_test.go` is expected to fail. It shows the wait at a node that has just started, and runs no loader or job.
