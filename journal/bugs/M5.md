# M5: A failed command goes unseen in a pipeline that a program builds as it runs

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The attempt to break [D3](D3.md) left this. Braid adds its check to the pipelines that it can parse before the command starts. One in `eval "$line"`, or in a script
that the parser cannot read, is judged by its last command alone, so the job can finish without some rows.

The same held for `sh -c "$line"`, for text that is piped to a shell, for a script that the command writes and then runs or sources, and for a job's script with neither a first line nor a name that shows what it is.

## The fix

Such text is rewritten when it is known. Braid's own program is shown inside the box, read-only, and the call hands it the text first (`kernel/confine/late.go`). If it cannot be run there, the command fails.
Inheriting `pipefail` would have been less code, but it fails `yes | head -1 && next` and `grep x | sort`, and is forgotten at a semicolon.

A script that cannot be parsed to its end is judged as far as it can be. If the shell gets to the rest, and that may hold a pipeline, the command fails and names the line. Data after an `exit` is never reached.

All of these calls now count as something to judge, so a node without `/bin/bash` refuses them as it does a pipeline.

A function with a pipeline that was passed on by `export -f` failed with "braid_judge: command not found". That was D3's doing, and is mended too.

What a program in another language gives to a shell, as by Python's `os.system`, is still that program's to check: it gets the status, and braid cannot know what it makes of it. So is a shell whose name comes from a variable.

## What it cost

Some 50 ms for each such text that may hold a pipeline, except that an `eval` of the same text as the last is free. So a loop that builds a different pipeline for each line is much slower. A script on a shell's standard input is read to its end before it starts.
A script that is written at run time, has a pipeline and reads `BASH_SOURCE` is refused.

## The test

`TestPipelinesThatAreMadeAtRunTimeAreJudged`, `TestScriptsThatAreNotAllShellAreJudgedOrRefused` and `TestScriptsThatAreMadeAtRunTimeKeepTheirMeaning` in `kernel/confine`, which failed without the fix.
`TestANodeWithoutBashRefusesWhatItCannotJudge` hides bash from the box.
