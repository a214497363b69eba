# Files that are valid, and still not what their writers meant

## The problem

Y5, Y8, Y16, Y27, M2357, M2364 and [six variants of one CSV file](testers/variants-of-a-csv.md) all loaded other rows than their writers meant, with exit code 0.
In each, the same bytes could also be meant as they are written.

## The options

| Option | Outcome |
|---|---|
| Repair the file: skip a total, match a header by name, trim spaces | Not built. Each is a guess, and a wrong one loses a row in silence. A heal would also give other rows than the load that it repeats |
| Print a notice | That is what M2357 had. Nobody reads it at night |
| Refuse, with one flag for each doubt | Not built. It takes nine flags |
| Refuse, with one flag for all | Chosen: `--trust-rows` |

The flag changes no accepted file's rows. So it is no part of a load's identity or an attachment's signature, can be added later, and is implied in a heal.
Its cost is that whoever settles one doubt settles all of them for that command.

A sound night must run unattended, so each rule asks for two signs. A total needs its label and its sum, since Total is also a firm. Units count only for a column that has no type yet.
Quotes around whole rows count among commas only if they stand alone, since an address has a comma on each line. Bare delimiters count only at the end, since elsewhere they are how a row of NULLs is written.

Numbers such as `1,234.5` and `1,5` stay text, as they are written. No value changes, the load prints the type, and `sum` fails on it.

## What the tests found

- The first rule for units refused 2 of the 400 files of `TestFuzzCSV` without a line number. One had a column that was text anyway, which no longer counts.
- The property test ran once with 600 seeds, in three minutes, and found [M2660](bugs/M2660.md). CI runs the first 40.
- It also showed that JSON strings and other JSON values make a `JSON` column in one load, but stay text if the strings came first. Both keep every value.
  Refusing either would stop loads that are documented to work, so that difference stays, and docs/files.md names it.
- The 67 variants were loaded again, with 23 of JSON lines. Totals, units, bare separators and spaces are now refused by their cause, and the two forms of numbers stay text.
