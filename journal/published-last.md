# A dbt model is published last

Seven bugs had two causes. The adapter found a model's name in SQL by patterns, and it published an incremental model before hooks that could still fail.
[M2361](bugs/M2361.md) had judged that a setting which the nodes heed would need too many changes. That guess was wrong: names are resolved in two places,
`plan/expand` and the service's `definer`, and both now ask `ddl.Model`. These choices come from reasoning and tests, and their times were not measured.

## When do post-hooks run, if the model grows?

| Option | Sent to a second site | Verdict |
|---|---|---|
| After the model's statement, as before | The new rows | A failed hook leaves them, and a retry doubles them ([M5307](bugs/M5307.md)) |
| Before the model's statement, as the finder proposed | The new rows | Not built. A hook that empties the model's source would lose the night's rows |
| Always on a staged copy | The whole table | Not built. One line in a log would cost a copy of all history each night |
| **After the new rows have been computed into a table, and before one statement adds them** | The new rows, twice | Chosen |

Whether a hook uses the model is known only to the binder, since it may do so through a view or a macro. So hooks run with the model `hidden`. The node refuses the first
statement that uses it, and the adapter then makes the copy and sends that statement again. `BEGIN` is refused likewise, since a later statement could not be resent alone.
The last statement should not fail after hooks have run. So its casts are made with the new rows, it is explained first, and a merge with a repeated key is staged at once.

## Hooks that change the model's source

That choice guessed that the table of new rows made such a hook safe. But a later failure dropped the table, which by then was the only copy ([M7650](bugs/M7650.md)).

| Option | Verdict |
|---|---|
| Keep the table, and have the next run add it | Not built. If the hook left the rows in the source, that run would have them twice, and it cannot tell |
| Put off that statement, like a grant | Not built. Later statements would overtake it, and might read the source or drop a table that it needs |
| **Publish just before that statement** | Chosen. The hooks keep their order, and no row is lost, but a later failure leaves the model with its new rows |

## Grants in hooks

To grant before the publication would open the old rows, which may be the ones that the new model hides. To grant afterwards may fail, as for a mistyped user.
So the node checks such a statement and refuses it with certain words, and the adapter sends it again after the publication.

## Conditions

A transaction and a staged model both act later on a table that they saw earlier. Both send `expected_table`: the table's identity, and for a rename its count of writes.
To qualify the name in the SQL, as the finder of [M5305](bugs/M5305.md) proposed, would still have missed a table that was replaced.
