# Bugs

There is one file for each bug: how it showed, what caused it, the fix and its cost, the test, and what an independent reader did to break it.
A to L were found by the review of 99beb76, N to Z by that of 571efa79, and M at other times. Bugs with one cause point to one account.

The line `Status:` is read by programs. [check/bugs/run](../../check/bugs/run) expects the reproduction of an open bug to fail and every other to pass,
and a test holds [the README's open bugs](../../README.md#known-issues) and [the limits](../../docs/known-issues.md) against it.
`no bug` marks a wait or a refusal that follows a documented rule, and whose remedy its test shows to work. `a limit` marks what has no safe fix, with the argument for that.
[deletions.md](deletions.md) is an audit of every call that deletes a file or a record,
and [changed-tests](../changed-tests) says which tests were changed with the fixes, and who checked that.
