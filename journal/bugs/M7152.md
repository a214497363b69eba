# M7152: A site lacks the ledger for up to two minutes after a cut has ended.

Kind: crash or hang
Status: fixed

## Who found it

It was known as N735 ([the first account](../ledger-after-a-long-cut.md)). The tester with the record of clients' requests found its likely cause.

## How it showed

In `bench/ingest/recover.py`, after a cut of 240 s, the site's calls to the ledger timed out for 98 s, and in another run for over 120 s. It could neither publish nor look up a job's pin, so all jobs on its table stood still.

## The cause

A member gets the leader's entries as the answer to a long request. During a cut the member gives that connection up, but the leader's end sent no pings and had no limit for writes.
Once its buffers were full, etcd's writer was blocked until TCP's next retransmission met a reset, and could not take up the member's new connection. The tester saw two such sockets, and closing them ended the wait.

## The fix

The serving end pings a connection that has been silent for 8 s, and closes it 8 s later. The dialling end already did that in half the time.

It costs a reconnection after a pause of 16 s, which the other end would have made anyway.

The wait did not show after every cut, so [the few runs since](../recovering-from-a-backlog.md) do not prove that this was its only cause.

## The test

`TestAStreamToAMemberThatIsCutOffDoesNotStayBlocked`.
