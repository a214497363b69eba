# M1260: UUIDs, objects and folders still got their types by the order of loads

Kind: wrong answer
Status: fixed

## How it showed, and its cause

After [M1122](M1122.md), three kinds of value went into a column whose type they would not have given it:

- A UUID in CSV went into the `UUID` that JSON had made. In the other order the column was `VARCHAR`.
- Objects that by themselves are a `MAP` went into a `STRUCT` that had all their keys. That happens once keys have passed 200 over several loads, and with keys such as `a` and `A`, which became one field.
- A folder such as `x=1.5` or `x=true` is text, but went into the `DOUBLE` or `BOOLEAN` that another site's files had made. So did a time with `%3A` into a `TIMESTAMP`.

## The fix

Each is refused until `--type` names the column. A `MAP` may show only after a file's first 20,480 rows, so a longer file is read whole for its types
if its `STRUCT` has over 200 fields or a key has another case. That cost was not measured.
To stop a `STRUCT` at 200 fields would close the case too, but would refuse loads that add only a few keys.

## The test

`TestNoTwoOrdersOfLoadsGiveDifferentAnswers`, `TestAnObjectWhoseKeysAddUpOverLoadsHasOneType` and `TestAValueThatWouldHaveGivenItsColumnAnotherTypeNeedsTheTypeNamed` in `run/load`.
