# M730: A program may get a wrong byte that the check of its input does not see

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The engineer who fixed [M327](M327.md) found it among that bug's siblings. A command read its lines from a file, and the file was read again for its checksum after the command had ended.
A byte that was wrong only while the command read it passed, and the command's output was kept.

## The fix

Braid reads the file once, sums what it reads, and feeds those bytes to the command through a pipe (`kernel/program.go`, `confine.Box.Run`). If the sum is not the one that was written, the task is done again.
The watch for a command that hangs counts the bytes that have left the pipe, so it is as exact as it was with the file's offset.

## What it cost

Standard input is a pipe, as in Hadoop Streaming. A command can no longer seek in it or read it twice, and `head` no longer leaves the rest of it for the next command. Such a command must first copy its input to a file in its folder.
The lines are copied once more, 4 KiB at a time, and a shell's `read` takes them a byte at a time. Neither was measured.

## The test

`TestACommandThatGotAWrongByteFailsThoughItsFileIsSoundAgain` in `internal/kernel`, which failed without the fix.

## Attempts to break it

An independent tester ran 12 mappers over 1.5 million rows on a real node, before and after the fix, among them `sort`, `tac`, `head`, `tail`, `true` and readers of `/dev/stdin`. Each gave the same count of rows and the same first and last key. No read was garbled on purpose.
