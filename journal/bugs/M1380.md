# M1380: One failed request to a store discards all that a listing has read

Kind: crash or hang
Status: fixed

A body that broke off, three 503s in a row, or one node that the store refused, failed the whole listing, and the next read every new file again.
With many new files no listing ever ended. A file is now tried again with backoff, and its lot then goes to another node.
[The journal entry](../store-faults.md) has the design and the numbers.

`TestAFailedRequestCostsOnlyItsOwnFile` and `TestALotThatANodeIsRefusedGoesToAnother` in `run/attach` count the requests for each file.
