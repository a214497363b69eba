# M852: A node that was removed while it was paused redials without a pause

Kind: crash or hang
Status: fixed

## How it showed, and its cause

A tester of the fixes found it on real processes. It never heard of its removal, and made 200 to 650 connections a second to the other sites, each with a line in its log. Each dial succeeded, since a peer refuses a certificate only after the dialler's part of the handshake, and a lost session was replaced at once.

## The fix

After two sessions in a row that ended as they began, a link waits 250 ms before it dials (`connect` in `wan/link.go`). The node stays locked out, as it was.

## What it cost

A link that loses sessions that fast comes back 250 ms later.

## The test

The tester's script, `check/bugs/M852_removed_node_redials_without_a_pause.py`. It failed without the fix, and passes with it.

## Attempts to break it

A second tester read the change, and ran its script once at 9937895b: 123 tries in 10 s, to three sites. Nothing else was tried against it.
