# T3: A ledger member whose process is paused is never replaced

Kind: crash or hang
Status: fixed

## How it showed, and its cause

A tester found it at 571efa79. Only the member's process was paused. The doctor said that all voters served, and the loss of another site then stopped the ledger. The node answered for its member, and waited for its reports without a limit.

## The fix

A member that has not reported for five of its node's one-second beats is reported as not answering, so the usual replacement begins. One whose process has not answered a ping for ten beats is ended and started again (`voter/pulse.go`).
The ping needs nothing of etcd. Ending a member for late reports alone could end it again and again while it opens or defragments a large database.

## What it cost

One more call a second on the pipe to the member.

## The test

`TestAMemberWhoseProcessIsPausedIsSilentAndThenStartedAgain`.
`check/bugs/T3_paused_ledger_member_is_never_replaced.py` plays it on real processes.
