# B19: Two administrators who revoke each other at once leave the cluster without one

Kind: broken promise
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

Source: journal/tidying.md ("two administrators who revoke each other at once may both succeed"). Braid refuses to revoke the only administrator, but two revocations within a round trip both exit with 0.
Nobody can then add a user, drain, drop or set a policy, and the documents give no way back but a restore. It is rare by accident, but it is what happens when an administrator and a thief of a token race.
The cause is that `Gate.Set` (internal/serve/auth/auth.go:205) reads all users and then puts one, with no guard. Make it one compare-and-swap over the list of users, which would also give B5 its revision.
Reproduced 2 of 2 times with B19_two_administrators_revoke_each_other.py.

## The fix

The write that sets a user also checks that no user has changed since the list was read (`Shelf.PutIf`).

## What it cost

Nothing.

## The test

`TestOfTwoAdministratorsWhoRevokeEachOtherOneStays`, which failed without the fix.

## Attempts to break it

An independent reader had three administrators at three sites revoke or demote each other, in a ring either way and each themselves, at the same moment. In each of six rounds one was refused and one administrator stayed. By reading, the API takes no user who has a role and no token.
