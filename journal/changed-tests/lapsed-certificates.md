# The script of M2367

`check/bugs/M2367_expired_certificate_is_renewed.py` was written before any fix, and was expected to fail. It passed only if the process of c/1 ended.

[The fix](../bugs/M2367.md) keeps a refused node running, so that it can take a token without a restart. The script now demands that c/1 logs a refusal and no renewal, both before and after the cluster has a quorum again, and that it is not up.
It also demands what the old one did not: that the doctor names the remedy, and that the remedy brings b/1 back with its rows. It fails without the fix.

`TestACertificateIsRevivedOnlyForTheHolderOfItsKey` sends the same three pleas inside the request's new type.

The script of [M3020](../bugs/M3020.md) differs from its tester's, as that entry says.

A second reader, a model, read the changes. M2367's script is **looser in one respect**: the refused node's process need not end. It is stricter in all others. The test of the three pleas is as strict.
M3020's script does not demand that a plain `braid invite` works, so by its entry it asks less than the tester's did. The reader did not see the tester's.
