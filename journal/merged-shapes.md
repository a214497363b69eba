# Aggregates that merge, and collated keys

## The problem

A review found aggregates that sent every value though they can be merged: `arg_max(x, y, 3)` sent 59 MB where `arg_max(x, y)` sent 0.2.
Another found that `GROUP BY tag COLLATE nocase` over 50 million rows went to one reducer, which ran out of memory six times.
The figures after the change are in [the earlier figures](earlier-figures.md#queries-that-are-hard-to-split).
Before it, one run of the same script sent 146 MB for `arg_max(tag, id, 3)` and 64 MB for `fsum`, in 56 and 20 CPU seconds.
That binary also lacked the other changes of that day, so not all of the CPU saved is due to this one.

## Top-n aggregates

- DuckDB's own state was tried first. It refuses `EXPORT_STATE` for `max(x, n)` and `arg_max(v, x, n)`.
- One list of structs, as the two-argument form has, goes through DuckDB's sort keys, and gave 0.0 for -0.0.
- Chosen: the user's own call gives the values, and `max(x, n)` over the same rows gives their keys in the same order. A merge
  joins the lists, ranks the keys, and takes the same places of both. A bad `n` fails in the user's own call, with DuckDB's message.

Keys of nested types and intervals still send their values, since nothing shows that `list_grade_up` orders them as the aggregate does.
Where groups have no more than `n` rows at a site, the states save nothing and cost some CPU. That was not measured.

## Exported states

`fsum`, `favg`, averages of times and `approx_quantile` travel as DuckDB's own states. A wrong guess: the state of `avg(DATE)` is not
restored as that of a DATE, but as that of a TIMESTAMP_NS.

`approx_top_k` can be exported too, but was left. Its state has 64 counters for each group at k = 2, and what repeated merges do to its
accuracy was not measured. `histogram` and `mode` cannot be exported.

## Collated keys

- Running the unsplit SELECT in groups by `hash(x COLLATE c)`, which honours the collation, would send every row. It was not built.
- `create_sort_key` ignores a collation.
- Chosen: the binder groups by the functions that the collation stands for, and gives `min(x)` as the group's spelling. The key is then
  plain SQL, so partial aggregation and slices' recipes need to know nothing of it.

A collated key that is read in any other way (HAVING, DISTINCT, a window, grouping sets, an enclosing query) is left to DuckDB at one
reducer. So is a collation that comes from a subquery or a job's column. To split those, columns would have to carry their collations.

## Windows by range: not built

There was no time for it, so windows with few partitions miss their target. A stage's groups are cut after its map, so a map cannot know
which rows to repeat at a range's edge. The likely design is in the planner alone, as quantile bracketing is: one stage picks bounds, a
second broadcasts each range's totals and its first and last rows, and the window then runs by partition and range.
