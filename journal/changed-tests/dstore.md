# A test that changed with the fix of M3190

`TestALetterOutlivesTwoOfItsThreeNodes` (storage/outbox) never ran the loop in which the site's fourth node checks its pointers, though every real node does.
Since [M3190](../bugs/M3190.md), that node's pointer holds jobs while two keepers are down, until the loop hears that the third has delivered the notice. So the test waited in vain.
It now runs that loop. Its faults, assertions and limits are unchanged.

A second reader, a model, read the change without running it, and found the test as strict as before against wrong answers: its faults, assertions and limits are the same, and the added loop, which real nodes run, can only drop a pointer, so it cannot hide a wait that ends too early. It is looser in one respect, which M3190 records as a cost: after the delivery, the site may now go on holding jobs until the loop's next round, up to 2 s later.
