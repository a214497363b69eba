# V2: A member cannot start once the node's binary has gone from its path

Kind: crash or hang
Status: fixed

## How it showed, and its cause

A tester found it at 571efa79. After the old release's folder was removed, a killed member never started again. It was started by the path that `os.Executable` gives.

## The fix

It had already been mended, by starting the member from `/proc/self/exe`. Since [V1](V1.md), one function does that for every child.

## What it cost

Nothing.

## The test

`check/bugs/V2_member_cannot_restart_once_the_binary_has_moved.py` plays it on real processes.
