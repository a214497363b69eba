# Z3: A `_temporary` folder that cannot be read passes for empty

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A tester found it at 571efa79. A loader that was not allowed to list a crashed Spark job's `_temporary` loaded the parts in place, and summed 1 for 1001. `checkAttempts` dropped every error of its walk.
A later rule, which asks for a `_SUCCESS` as new as the files, hid the tester's case. The bug still showed where an earlier job had left that marker.

## The fix

Only a file that has vanished is passed over. After any other error the load is refused, with the name of the folder.

## What it cost

A loader must be able to list `_temporary`, if there is one.

## The test

`TestAttemptsThatCannotBeSeenAreNotAbsent`.
`check/bugs/Z3_unreadable_temporary_folder_passes_for_empty.py` plays it on real processes.
