# G10: A failed pipeline in a program gives a short answer, unless it comes last

Kind: wrong answer
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

docs/programs.md says that "a pipeline fails if any of its commands does". Only the statuses of the command's very last pipeline are looked at, and not even those inside brackets.
With `dies | sort > sorted && cat sorted`, or `(cd /tmp && dies | sort)`, a mapper that crashed after 10 of 1,000 rows gave a finished job with 10 rows.
Anyone whose mapper or reducer has two steps can meet it, and the document tells them that they are safe.
The cause is `kernel/confine/child_linux.go:77`. Use `pipefail`, which subshells inherit, and let the status 141 pass at the end; or check `PIPESTATUS` in a `DEBUG` or `ERR` trap.
A smaller sibling: `kernel/program.go:107` drops a carriage return at the end of a line, though "what commands write is taken as it is".
Reproduced 3 of 3 times with G10_failed_pipeline_gives_a_short_answer.py.

## The fix

See [D3](D3.md), and [D5](D5.md) for the carriage return.

## What it cost

See D3.

## The test

See D3.

## Attempts to break it

See D3.
