# M229: A data race when a member stops fails tests now and then

Kind: crash or hang
Status: fixed

## How it showed, and its cause

In a run of `internal/serve/membership` on a busy machine, a node reported a data race in a goroutine that passes a client on to its member. Where the data folder's path is long, that goroutine names the member's socket
by the number of an open folder, and read the number while the folder was being closed. Without the race detector the connection merely fails, as it would have a moment later.

Only the end of that report was kept. It names that goroutine, and the node was stopping, in a package where some tests have such paths; the other access was found by reading. It did not show again in a second run of the package.

## The fix

The number is read once, when the folder is opened (`voter/proxy.go`).

## What it cost

Nothing.

## The test

`TestASocketsNameDoesNotDependOnAFolderThatIsBeingClosed`, which failed without the fix.

## Attempts to break it

An independent reader only read the change. Once the folder is closed its number may be used again, so a connection that is passed on at that very moment could reach the socket of the node's next member. That was not played.

An independent tester then ran four real nodes, without the race detector, in folders whose paths were too long for a socket. Members were killed, or their nodes stopped and started, in eight rounds while a client declared tables.
All 320 that were confirmed were listed afterwards, and no node panicked. That does not aim at the moment above.
