# A test that changed with the fix of M3190

`TestALetterOutlivesTwoOfItsThreeNodes` (storage/outbox) never ran the loop in which the site's fourth node checks its pointers, though every real node does.
Since [M3190](../bugs/M3190.md), that node's pointer holds jobs while two keepers are down, until the loop hears that the third has delivered the notice. So the test waited in vain.
It now runs that loop. Its faults, assertions and limits are unchanged.

Not yet checked.
