# Tests that changed with M4, M5, G2, G8 and M160 to M163

`mesh.Vouch` now takes the user's name, so `TestStrangersRequestsAreBoundedAndAUsersAreNot` passes one.
Two steps were added to the case "a message is a transaction for its settings".

`TestSitesThatLoadAtOnceAgreeOnTypes` compared the printed columns with a fixed text, which broke when `piece.Column` gained the field `Collation`. It now prints the columns that it wants.
It is as strict: the same names and types, and every other field must be empty.
