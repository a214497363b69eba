# S4: Slow readers of the job list fill a node's memory

Kind: security
Status: fixed

## How it showed, and its cause

The tester of stress found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Security; one user with the role read, and a history with much SQL. Promise 105.

The history has 100 jobs with 200 kB of SQL each, as dbt's seeds may have. With 79 connections that ask for the list and read nothing, a node whose `memory` is 1 GiB holds 2,037 MiB, and cuts none off. If they read, it holds 203 MiB.

Cause: `Service.Jobs` in service/jobs.go decodes every job before it sends the first, and keeps them while the stream waits. `chargedWriter` in mesh/accounts.go charges only for the one message that is being written. Fix: read and send in pages of bounded bytes, and charge the user for what a handler holds. By reading, many short jobs do the same, as may any other handler that builds a whole list first. S2 is this mistake for requests.

## The fix

Jobs are read and sent in pages of 2 MiB, and every call reserves room for its answer before its handler runs. [One budget](../memory-budget.md) has the rule.

## What it cost

A long history is read twice. A client that takes nothing for 10 s is cut off if the same user's other calls wait.

## The test

`TestNoCallFillsANodesMemory` and `TestAnUnreadAnswerIsCutOffOnlyWhenOthersWait`. `check/bugs/S4_slow_readers_of_the_job_list_fill_a_nodes_memory.py` plays it on real processes.
