# M420: `braid restore --own-copy` fails without a word

Kind: broken promise
Status: fixed

## How it showed, and its cause

The tester who found [M381](M381.md) saw it at a node whose new member had an empty database: the command exited with 1 and printed nothing. Etcd ends the process through its logger if a database lacks a bucket, and the restore gave it a logger that prints nothing.

## The fix

A restore refuses a database that holds no ledger, or whose member had not caught up, and says where else to restore. Whatever else etcd or bbolt finds fatal in a damaged file becomes an error too (`catchPanic` in `voter/backup.go`).

## What it cost

Nothing.

## The test

The case "no ledger" of `TestARestoreRefusesACorruptCopyAndChangesNothing`. Without the fix, the test's process ended with code 1 and no message.

## Attempts to break it

In an independent tester's 151 restores from damaged databases of a real node, none ended without a word or hung.
One, with a flipped bit near the start of a page, ended with code 2 and a Go stack trace from bbolt's walk of the pages, which `catchPanic` did not catch ([M560](M560.md), since fixed).
