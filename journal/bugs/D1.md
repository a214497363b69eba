# D1: A program with a file of a few megabytes stops a site whose nodes have many slots

Kind: crash or hang
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

docs/programs.md says "The files may have 4 MiB together". Every task carries its whole stage, with the program's files, and one directive carries all the tasks that a decision starts on a node.
With a file of 3.5 MB, 20 tasks pass the limit of 64 MiB. The lead drops the node, the node rejoins with all its slots free, and the same directive is built again.
On a node of 64 slots the job never ran, and a plain query at that site got no answer either. With 24 slots the node was dropped 7 times, and the job then got through.
The default is one slot a core, and a compiled program has megabytes, so this is likely wherever programs are used.

Cause: lead/work.go:50, site/office.go:209, mesh/stream.go:99. Fix: frame long messages, or send a stage once to each node and name it afterwards.
Saved memos and orders carry the files too: after an outage, 48 such jobs broke streams 70 times on nodes of one slot, though they recovered.

Evidence: 2 of 2 with D1_many_slots_big_program.py. It is right when `MaxMessage` is raised.

## The fix

Streams carry messages of any length ([D2](D2.md)). That alone would have a lead queue the program once for every slot of its site. So a program's files now cross
to each node once, and later tasks go without them (`site/programs.go`).

## What it cost

Wire version 6. A lead and each node remember up to 64 MiB of programs' files; the lead shares those bytes among its nodes.

## The test

`TestAProgramsFilesCrossToANodeOnceAndReachEveryTask`, those of D2, and the reproduction, which printed BUG before.

## Attempts to break it

An independent reader ran twenty programs at once, each with another file of 3.9 MB, which is more than a stream remembers. The lead was killed meanwhile. Every job's tasks had their own file, by its hash.
