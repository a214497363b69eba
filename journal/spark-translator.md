# Translating Spark SQL

## The problem

Of 20 everyday Spark queries, 2 gave Spark's rows in braid, 11 failed, and 7 gave other rows in silence. Through plain SQLGlot 17 agreed, 2 differed and 1 failed.

## The options

| Option | Verdict |
|---|---|
| SQLGlot, with patches for the differences that are found | Each function that nobody has compared stays a silent risk. It also turns many functions into the same node, so a refusal could not use Spark's name |
| A Spark dialect in the planner | A second grammar to keep for ever, for a step that is taken once |
| **SQLGlot for syntax and names, and a table of functions** | Chosen, and the only one built |

The parser is told to know no function, so each call keeps Spark's name and arguments. `functions.py` has a template for each name and each list of kinds of arguments, and what is not there is refused.
Kinds come from the tables' types. They decide, for example, that a cast of a double to an integer truncates, that `items[0]` is the first element but `attrs[0]` a key, and that a date plus a month stays a date.

## Measured

Against PySpark 4.3.0, with its default ANSI mode, in UTC. A model wrote all the queries. Spark's answers are in `tests/answers.jsonl`.

| Queries | Same rows | Refused by name | Other rows, or an error |
|---|---|---|---|
| The first 20 | 20 | 0 | 0 |
| 42 that call every template on awkward values | 42 | 0 | 0 |
| 36 reports, first compared when those passed | 28 | 8 | 0 |

The reports were written by the translator's author, who knew what it covers, so a stranger's will be refused more often. Spark itself refused three more.
Three of the eight were then added: `months_between`, `next_day` and a `sequence` of dates. `from_json`, `format_number`, `aggregate`, `max` of a struct and arithmetic on text are still refused.
One report has `avg` of a decimal, and agreed only because its averages have few places. That difference is in the manual, with the others that are known from Spark's rules and were not compared.

At the first comparison four of the 58 that Spark answered failed: a table's alias crashed the translator, and `WITH CUBE` was passed on as it was.
