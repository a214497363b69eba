# Tests that changed with the second round of fixes to removal

- The case "it follows a long reading" of `TestWhenWhatHasBeenReadIsReadAgain` (`internal/membership`) demanded that a removal does not read again, which is the bug [M26](../bugs/M26.md). It now demands that the rot is found.
- The helper `removeIfEmpty` (`internal/ledger`) passes the site's last gain, which the removal now takes. No test expects anything else than it did.
