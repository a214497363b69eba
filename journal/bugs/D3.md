# D3: A failed command in a pipeline goes unseen unless that pipeline is the last, and the job finishes without its rows

Kind: wrong answer
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

docs/programs.md says "A pipeline fails if any of its commands does, where the node has bash". Braid looks only at the statuses of the last pipeline of the outer shell.
With a first command that dies at its third line, `a | sort > f && cat f`, `a | sort > f; cat f`, `(a | sort)` and `{ a | sort; echo end; } | cat` all finished,
with 2 or 3 of 100 rows and exit code 0. The bare `a | sort` fails, as it should. An author who has read that sentence will write such lines.

Cause: kernel/confine/child_linux.go:70 and 77 (`exitAsPipeline`). Fix: judge every pipeline, in subshells too. `pipefail` does that, but it needs the present exception for status 141,
and a failure before a `;` must also be remembered, for example by an inherited ERR trap. Otherwise the document must say that only the last pipeline counts.

Evidence: 2 of 2 with D3_failure_in_earlier_pipeline.py.

## The fix

The command line is parsed, with the library `mvdan.cc/sh`, and a check of all the statuses is put after each pipeline, at any depth (`kernel/confine/script.go`). So it is after a command in the background, and after a process substitution. A failure is written to a file that the namespace's first process reads, since a subshell cannot end its parents. A failure that the line itself tests is left to it, unless the last command's success would hide it.

`pipefail` was not used, since it fails `yes | head -1 && next`, and is forgotten at a semicolon. A `DEBUG` trap sees no pipeline in the background, and slows every loop.

## What it cost

One more dependency. A line such as `grep x | sort; next` now fails when nothing matches, as the bare pipeline always has.

## The test

`TestFailureInAnyPipelineFailsTheCommand` in `kernel/confine`, which failed without the fix. `TestShellKeepsItsMeaningAroundPipelines` has what must go on working.

## Attempts to break it

An independent reader moved the same pipelines into a script among the job's files, into `eval` and into `sh -c`. Each finished with rows missing. So did `dies | grep x || true` when nothing matched, and `echo "$(cat | dies)" && next`.
The fix had also broken ordinary lines: `grep x | sort; next` and `n=$(... | grep -c x)` when nothing matched, a `while read` loop that ends in a test, and `a | b; status=$?`.

All of these are mended. A job's shell scripts are judged as its command line is (`kernel/confine/nested.go`). The status 1 of a command that consists only of `grep`, `test` and the like is an answer, and no failure. A node without bash refuses what it cannot judge.

The reader also ran some 70 ordinary lines both in braid and in plain bash. The fix printed the parsed line again and put braces around background commands, which gave wrong answers in silence:
`cat | wc -l & wait` read no rows, `m[a-b]=1` got the key `a - b`, and a quoted carriage return before a line feed was dropped. The checks are now put into the text as it was written, and such a pipeline keeps its input.
`TestShellKeepsItsMeaningAroundPipelines` has these lines. A command line that only bash can parse, such as `$((a; b) | c)` without a space, is refused with its reason.

It cost this: a script with a pipeline runs in bash even if it names sh, the line of its first statement has a few commands added, and the line numbers in its errors are off.
A pipeline in text that is put together at run time was left, and is [M5](M5.md).

`TestFailureInAScriptsPipelineFailsTheCommand` and `TestFindingNothingIsNoFailure` failed without these changes. `TestJudgedScriptsKeepTheirMeaning` has what must go on working.

## Since then

The code that read shell scripts is gone ([M1080](M1080.md)). [This list](../changed-tests/exit-statuses.md) says what became of its tests.
