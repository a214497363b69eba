# The tester of the clients: the fixes since a97ca6ca

Each trial ran on real nodes, with both the new binary and adapter and those of a97ca6ca. No node was killed or cut off, and most clusters had one node.

## Finds

M7650 to M7657. All but M7655 and M7657 are regressions.

## What was tried

| Fixes | How | Result |
|---|---|---|
| M5204, M5205 | Dense and sparse sites in UTC, with a late or an early row, under seals and `--through` | M7651, M7654. A sealed day with a late row is now released, where it was not |
| M7312 | Nine filters on a table with expired days | Held, but see the leads |
| M7302 | Files with only a rejected line, and queries of `rejects` | M7656 |
| M5307, M7202, M5326, M5328, M7351 | Some 35 models and two snapshots over two nights: failing hooks, transactions, headers, four strategies | M7650, M7652 |
| M5308, M5309, M7201 | Changes of type, new columns, and a model with a dozen types | Held, but for M7657 |
| M5300, M5301 | Savepoints, and writes by others during a transaction | Held |
| M5329, M7352 | COPY of zones, dates and nested values | Held. `EST` and `UTC+01` are now refused, as documented |
| M5807, M5808, M5809 | 23 forms of returned value | M7653, M7655 |
| M5915 | One user made, replaced and dropped a macro with a table's name | Held |

Only read: M5200, M5201, M5207, M7300, M7301, M7402, M5905, M5911 to M5914, M5100, M5101, M5327 and M7350. The other fixes of these commits were not tried.

## Leads

- A filter such as `ts > '1970-01-01'`, which only keeps out wrong clocks, now fails every job once any day has expired. It used to warn. A filter on the partitions' date already did so.
- If folders go by a western date, the first kept day in UTC has lost its first hours. A filter on that day of `ts` gave 16 of 24 rows, with only a warning, as before.
- A post-hook with a semicolon in a nested comment is cut there. The old adapter fails too.
- M7650 by stopping dbt after the hook, and with a hook that advances a cursor.
- Not run: Kafka sinks, tables that are cut together, Flight SQL, contracts, microbatch retries, and grants between users.
