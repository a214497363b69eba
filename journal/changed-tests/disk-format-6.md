# Tests changed for disk format 6

| Test | Why | Its twin |
|---|---|---|
| `node.TestADataFoldersFormatIsNeverGuessed` | It named 5 as the present format, and 6 as a newer one | The same test with 6 and 7, and a new case in which 5 is raised to 6 |
| `voter.TestABackupOfANewerFormatIsRefusedByName` | It named 6 as a newer format | The same test with 7 |
| `node.TestADataFolderServesOneNodeInOneFormat` | Its message named 5 as the present format | The same test with 6 |
