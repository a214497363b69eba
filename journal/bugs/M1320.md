# M1320: For a minute after a rolling upgrade, the doctor names a version mismatch that has ended

Kind: broken promise
Status: fixed

## How it showed, and its cause

An independent tester upgraded six nodes in four steps. With all of them up on one version, `braid doctor` failed for a minute, said that c/1 ran the old version, and advised restarting it.
A node remembers a mismatch for a minute, or until its next handshake with that peer. Not every node meets that peer again, and the doctor added up what all remembered. No answer or data was at risk.

## The fix

A node that has answered the survey has the asker's version, so it is left out, whatever others remember. `braid nodes` had that rule already.

## The test

`TestANodeThatHasAnsweredIsNoMismatchWhateverOthersRemember` in `internal/serve/survey`, and `check/bugs/M1320_doctor_names_a_node_that_has_been_upgraded.py`. Both failed without the fix.
