# M5: A failed command goes unseen in a pipeline that a program builds as it runs

Kind: wrong answer
Status: open

## How it showed, and its cause

The attempt to break [D3](D3.md) left this. Braid adds its check to the pipelines that it can parse before the command starts. One in `eval "$line"`, or in a script
that the parser cannot read, is judged by its last command alone, so the job can finish without some rows.

## What was tried

Only D3's fix. A fix is left to try: refuse an `eval` whose text is not known beforehand, or rewrite that text when it is.

## The test

M5_failure_in_a_pipeline_made_at_run_time.py is expected to fail.
