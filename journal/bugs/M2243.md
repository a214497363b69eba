# M2243: A loaded table with a dot in its name cannot be given a residency rule

Kind: other promise
Status: fixed

## Who found it

The tester of the operator's tools, by reading the code of residency rules.

## How it showed

`braid load crm.people FILE` succeeds, and the table can be queried. `braid declare crm.people --stay-in a,b` then exits with 3, and says that "crm.people is no loaded or attached table; declare the tables that it is computed from".
That is untrue, and there are no such tables to declare. The values can be read at every site. It showed in every try.

## The promise

docs/residency.md lets an administrator restrict any loaded or attached table (promise 46), and names no limit on its name. A refusal must name a remedy that works.

## The cause

`residencies.parseRule` in serve/service/restrict.go takes every name with a dot for a schema's table. The code for grants knows that a loaded table's name may have a dot.

## The fix

`checkTakesRule` accepts such a name if a loaded or attached table has it. Since a rule should come before the first load, it also does if no schema has the part before the dot.
For `public.people` it says to write `people`.

## What it cost

Nothing.

## The test

`check/bugs/M2243_table_with_a_dot_takes_no_residency_rule.py`, which has gained a rule before the first load, and the two refusals.
