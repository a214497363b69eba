# Tests that changed with M4, M5, G2, G8 and M160 to M163

`mesh.Vouch` now takes the user's name, so `TestStrangersRequestsAreBoundedAndAUsersAreNot` passes one.
Two steps were added to the case "a message is a transaction for its settings".

`TestSitesThatLoadAtOnceAgreeOnTypes` compared the printed columns with a fixed text, which broke when `piece.Column` gained the field `Collation`. It now prints the columns that it wants.
It is as strict: the same names and types, and every other field must be empty.

## Checked by an independent reader

The entries agree with the changes to these tests since 82f0afa, and each test is as strict as before. The other tests of these bugs only gained lines, and their reproductions are unchanged and pass.
The only other expectations that changed in `internal/serve/pgwire` are those of `dbt.txtar`, which belong to the dbt adapter's changes.
The reader gave the boxes in `confine_linux_test.go` a spare folder, which changes no expectation.

A second reader checked that reader's changes. Apart from the spare folder, confine_linux_test.go and exact_test.go only gained cases. `TestMain` no longer calls `os.Exit`, so that it can remove that folder;
a failure still fails the package, as was seen with the fix for a private program taken out. All are as strict as before.
