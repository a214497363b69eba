# M2840: An heir counts an inherited folder twice once Spark has written it again

Kind: wrong answer
Status: fixed

## Who found it, and how it showed

The tester of the operator's tools. A retired site's nightly load went on at its heir. Spark compacted a day into a file of a new name, and the heir added that to the inherited rows.

## The cause

A load is refused if its folder has lost a loaded file, but `findGone` looked only at the site's own loads.

## The fix

It looks at inherited files too, and advises a drop, since `--replace` would leave their rows (`ledger/offer_inherited.go`).
Sites often use the same paths, so a folder says nothing if the heir has loaded that partition from it before the move, or with `--append` or `--replace`.

## What it cost

An heir with the same paths as the retired site needs `--append` for its first own load of a partition that it has inherited.

## The test

`TestAnHeirRefusesAnInheritedFolderThatWasWrittenAgain` in `ledger`, and the script of this id in `check/bugs`, which failed without the fix.
