# Tests that changed with M4, M5, G2, G8 and M160 to M163

No expectation was changed or deleted. `mesh.Vouch` now takes the user's name, so `TestStrangersRequestsAreBoundedAndAUsersAreNot` passes one.
Two steps were added to the case "a message is a transaction for its settings".
