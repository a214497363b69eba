# M1201: A shell that awk or find starts fails unseen

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The mapper `awk '{system("missing " $0)}'` finished with no rows. Only a shell's children were checked, and the shell's own status went to awk, which ignores it.
Bash also becomes the last command of `-c`, so that command was nobody's child, and its crash was not checked either.

## The fix

A process is checked once it has been a shell, whoever started it. A program that tests a shell's status, as `system("test -f x")` does, needs `unchecked` there.

## The test

`TestAShellThatAnotherLanguageStartsIsChecked` in `internal/kernel/confine`, and the last case of [M1200](M1200.md)'s reproduction, which fails without the fix.
