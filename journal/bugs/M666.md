# M666: A dark site whose rows lie at an heir is not asked for its failed loads

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A tester of the operator's tools found it on real processes. It is the third case of [M621](M621.md), which another tester found in the same hour.

## The fix

That of M621.

## What it cost

As for M621.

## The test

That of M621. It failed without the fix. The tester's script then passed.

## Attempts to break it

The trials were those of [M621](M621.md). The case of a drain that was undone was only read.
