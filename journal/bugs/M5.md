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

What a program in another language gives to a shell, as by Python's `os.system`, is still that program's to check: it gets the status, and braid cannot know what it makes of it.

## What it cost

Some 15 ms for each such text that may hold a pipeline, except that an `eval` of the same text as the last is free. So a loop that builds a different pipeline for each line is much slower. A script on a shell's standard input is read to its end before it starts.
A text that may hold a pipeline and cannot be parsed fails the command, even if its error would have been ignored. The check does not start under a small `ulimit -v`.
A node whose own program a command could not run keeps a copy of it, some 180 MB, in its data folder.

## The test

`TestPipelinesThatAreMadeAtRunTimeAreJudged`, `TestScriptsThatAreNotAllShellAreJudgedOrRefused` and `TestScriptsThatAreMadeAtRunTimeKeepTheirMeaning` in `kernel/confine`, which failed without the fix.
`TestANodeWithoutBashRefusesWhatItCannotJudge` hides bash from the box.

## Attempts to break it

An independent reader ran some 50 ordinary command lines both in the box and in plain bash. These went wrong, and are mended:

- Where the box's user could not run braid's program, as after a build with umask 077, every such call failed, and `./made` only gave the status 126. The node now shows a copy (`self_linux.go`). It does so too if the program lies in another user's private folder, or was replaced by an upgrade.
- `$SHELL -c "$line"` was not judged, nor `nice xargs -I@ sh -c @`. A variable is now looked at if `-c` follows it or its name says that it is a shell. To look at every program that a variable names would cost a process for each call.
- A script that was unpacked at run time was refused if it read `BASH_SOURCE`, as many do to find the files beside them. Its copy now reads a variable with the original's path.
- `env -i bash -c "$line"` found no bash, and a function named like a script was not called.
- Loops crawled. `xargs sh -c` with a fixed script is judged once, and not for each line; `&&`, `||`, `2>&1` and prose no longer start the check; and it starts in a third of the time.

`TestAPrivateProgramStillJudges`, `TestAScriptThatIsRunForEachLineIsJudgedOnce`, `TestOnlyTextThatMayHaveAPipelineWaitsForTheJudge` and new cases in the tests above guard these.

A second reader ran a real node from a program with the mode 0700, and attacked the copy from within the box. It is mounted alone and read-only, so it cannot be changed, linked or removed, and its folder cannot be reached. Run there, it has no privilege and finds no key or configuration.
`/proc/self/mountinfo` shows the path of the node's data folder, as the link to the standard input already did. The copy is made again if it is deleted, and goes when the node starts, so a power cut leaves no torn one.
Twelve spellings of a failing pipeline or background command in `eval`, without spaces and beside `&&`, `||` and `2>&1`, all failed the job.

## Since then

The code that read shell scripts is gone ([M1080](M1080.md)). [This list](../changed-tests/exit-statuses.md) says what became of its tests.
