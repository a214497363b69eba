# F6: A folder's job that reads another through a view gets last night's output

Kind: wrong answer
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

docs/analysts.md says that in a folder a name means "that job of the same folder", and that a reader "waits for it". `report.sql` reads a view over the job `rollup`. The night exits with 0, and `report` has the night before's total: 1 where 100 is right. It is a race, which the reader wins whenever the upstream job is submitted later. Views over jobs' outputs are an ordinary use.

The client links jobs by the names in their raw SQL (cmd/braid/submit_night.go:143), and views and macros are written out only at the server. Ask the server which names a query reads once it is expanded, or send all the folder's names and let it refuse one that is unlinked.

Reproduced 3 of 3 times with F6_folder_through_a_view.py, which has eight jobs before `rollup`; with only one, 1 of 3 times. A1 is the same bug.

## The fix

See [E1](E1.md).

## What it cost

See E1.

## The test

See E1.

## Attempts to break it

See [E1](E1.md).
