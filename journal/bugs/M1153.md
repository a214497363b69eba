# M1153: A node starts its ledger member from a program that has been installed since

Kind: broken promise
Status: fixed

## How it showed, and its cause

The review of 571efa79 found it. The member was started from the path of the program, so after an install an old node could run a new member, or none.

## The fix

It is started from `/proc/self/exe`, as tasks are. See [the formats](../formats.md).

## The test

`TestAMemberStartsFromTheRunningProgram` in `internal/ledger/voter`.
