# Changes that no other note lists

Someone who changed none of them went through the tests, scripts and judges that were changed or deleted after `c0ecb245`. These are what the other `fourth-` notes leave out.

- **The reproduction of [M581](../bugs/M581.md)** became that of M721, with its steps in another order. The test that replaced it has other steps: its late load is announced, and comes after the job has started again. The reader put the old steps back as a test that must pass.
- **The reproduction of M327** became `TestAMapThatGotAWrongByteIsDoneAgainThoughItsSplitIsSound`. It is stricter, since it names the error. So is **that of M613**, which asks both sites.
- **`make test`** runs a package for every six cores, and no longer for every eight. No limit changed, so the tests have less room, and not more.
- **The kernel's rig** also checks the reads of each task. Calls of `Check`, `CheckRanges`, `CheckFile`, `concernOf` and `Extend` pass one more argument, and expect the same.
- **Two new skips** are sound: where no command can be confined, and where a file system gives no two files the same time.

Thirty new tests, from ten packages that use real time or processes, passed twice under `-race` on busy cores.
`TestALeadStaysIfItsNeighbourIsTheOneThatGetsOnlySmallPackets` fails if the lead asks nobody to vouch. It passes if only `Vouched` is ignored, probably because the sick neighbour's answer comes too late anyway.

## From `9f88603c` to `edc9fe11`

Another reader, who changed none of them, read those diffs and ran nothing. Two changes have no other account, and both are as strict: calls of `Extend` lost the argument that M680's fix had added, and one of `withJudges` has a new one.
The rest only add tests or cases. The first reader's own change to `removal_loses_no_copy` excuses a subset of what it did before, so it is stricter.
