# M2372: A site without `programs: true` fails programs, and neither the error nor the doctor names it

Kind: other promise
Status: open

## How it showed, and its cause

[The review of 571efa79](review-of-571efa79.md) listed it under R44.
A new site joins a cluster that runs programs, and loads a table. A program over that table fails with "this node runs no programs". The doctor reports only nodes that allow programs and cannot run them (`serve/survey/checkup.go`).

## What has been done

No fix has been tried yet. The error could name the node, and the doctor those that differ from the rest.

## The test

`check/bugs/M2372_doctor_overlooks_a_site_that_runs_no_programs.py` is expected to fail.
