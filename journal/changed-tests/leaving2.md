# Tests that changed with the second round of fixes to removal

- The case "it follows a long reading" of `TestWhenWhatHasBeenReadIsReadAgain` (`internal/serve/membership`) demanded that a removal does not read again, which is the bug [M26](../bugs/M26.md). It now demands that the rot is found.
- The tests' function `removeIfEmpty` (`internal/ledger`) passes the site's last gain, which the removal now takes. No test expects anything else than it did.

An independent reader compared these with the commits. Both are true, and the first is stricter. `TestARemovalThatWasRefusedIsTakenUpAgainOnlySoonAfter`, which is new, later
came to let its last reading end before it counts the readings. It expects the same counts.
`TestALoadIsNotConfirmedWhileOnlyADrainingNodeHasIt`, also new, came to wait for its site to have a lead before it loads. Its demands are the same.
