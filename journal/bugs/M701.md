# M701: A flag with a bad value leaves the job's name its old rows

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The tester who attacked the fix of [M450](M450.md) found it. `braid sql --name report --deadline ""` failed as its flags were parsed, before the code that tells the cluster of a refusal. So `report` went on giving the run before's rows. The same held for `braid submit` with a file, a folder or a program.

## The fix

If every flag is known but a value cannot be read, the command parses the rest, and tells the cluster that each of its jobs was refused. It still exits with 2.
A command line with an unknown flag, a flag without a value, or the wrong number of arguments, is no submission, as docs/analysts.md says. It does not show which name or cluster was meant: after a mistyped `--profile`, a guess would take a sound output's name in another cluster.

## What it cost

The name has no output after such a mistake until its job is run again, and the command asks the cluster before it exits.

## The test

`TestOrdinaryMistakesGiveNoWrongAnswer` in `cmd/braid`, case "a named job with a flag whose value is bad", seen to fail without the fix.

## Attempts to break it

An independent tester tried six bad command lines on a real node. Two bad values took the name's output. An unknown flag, a swallowed flag, and a bad value beside `--help` or `--explain` left it. `braid submit` was not tried.
