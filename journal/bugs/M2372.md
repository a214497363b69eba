# M2372: A site without `programs: true` fails programs, and neither the error nor the doctor names it

Kind: other promise
Status: fixed

## How it showed, and its cause

[The review of 571efa79](review-of-571efa79.md) listed it under R44.
A new site joins a cluster that runs programs, and loads a table. A program over that table fails with "this node runs no programs". The doctor reports only nodes that allow programs and cannot run them (`serve/survey/checkup.go`).

## The fix

The job's error names the node and the setting. The doctor warns of the nodes that allow no programs, if any other does.

## What it cost

A node's vitals and a site's checkup have new fields.

## The test

`TestTheDoctorNamesNodesWithoutProgramsOnlyIfOthersAllowThem` in `internal/serve/survey`, and `check/bugs/M2372_doctor_overlooks_a_site_that_runs_no_programs.py`.
