# Tests changed so that a repeated download succeeds

See [M1061](../bugs/M1061.md) and [M1062](../bugs/M1062.md).

| Test | Why | Its twin |
|---|---|---|
| `cmd/braid/testdata/jobs.txtar` demanded that a second `get` into a folder be refused | The same output now succeeds | It demands that, and the refusal once the folder has another file |
| `TestGetPassesOverADarkSiteADeadNodeAndACorruptCopy` in `serve/service` demanded the same | The same | It demands the refusal once a part has other bytes of the same size, and that those stay |
| `TestAFolderIsNotMixedWithAnotherWritersParts` in `source/origin` demanded that a writer remove its parts when it meets a stranger | Nothing is deleted any more | `TestAFolderIsNotMarkedIfAnotherProgramHasChangedIt`, on a real server, demands an error, no marker and the stranger's bytes. `TestOfTwoOutputsThatRaceForAPrefixOneIsThereWhole` demands that the loser leave nothing |

## An independent reader's verdict (a model's)

The first two twins still demand a refusal of a folder with anything else. The third old test went with the code that deleted parts. For [M1221](../bugs/M1221.md) I changed four patterns in `jobs.txtar` to the new wording; they name the same verb and scheme.
