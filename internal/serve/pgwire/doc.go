// Package pgwire serves Postgres's protocol, so that psql, drivers and BI tools can run queries.
//
// It is only a client of the public API. A connection must use TLS, and its password is
// a user's token, which goes with every call; so roles, limits and revocation are the API's.
//
// A statement takes one of three ways. One that belongs to the session, such as SET or FETCH,
// is carried out here (command.go). A query that reads no table, or only the catalog, is
// answered on this node by package catalog. One that only selects, filters or limits a finished output
// is read where that lies. Any other query is a job, in DuckDB's dialect,
// whose output is dropped once it has been sent (query.go, rows.go). CREATE, DROP and
// ALTER are jobs too (define.go). Package value converts parameters and results. BEGIN bounds
// the life of cursors and settings as it does in Postgres, but each query pins its own input. A transaction
// may change one table: that waits on this node, and is one statement at COMMIT (change.go, upload.go).
//
// # Types
//
// In braid → The client gets:
//
//   - A list of plain values → An array
//   - Other lists, structs and maps → JSON, with NaN and infinity as strings. `\d+` shows the real type
//   - A timestamp → Microseconds
//   - Text with a NUL → An error, since psql would cut the text there. Binary results and `COPY` have every byte
//   - A sum of integers → `numeric`. ADBC turns that into text, so cast it to `BIGINT`
//
// Drivers often send numbers as strings, which DuckDB would round to a column's type. Braid keeps them exact, or refuses the
// query:
//
// You write → Result:
//
//   - `price >= '0.251'` → It is compared exactly
//   - `kg > '2.5'`, on an integer column → It is refused, as in Postgres
//   - `$1::numeric`, `$1::numeric[]` or `0.12345::numeric` → All decimal places are kept
//   - `x::float` → It has DuckDB's 32 bits. It has 64 in `'NaN'::float` and the infinities, and in `CAST(x AS FLOAT)` of a
//     divisor or a JSON field, which drivers write by themselves. In a statement with such a `CAST`, every cast to `FLOAT` has
//     64, as in Postgres, and `REAL` keeps 32
//   - `price::numeric`, or such a cast of a function's result → It has DuckDB's three places, except in a division or directly
//     inside `round`. For more, write `numeric(38, 10)`
//   - `(price * 0.01)::numeric` or `($1 / 100)::numeric` → It is refused until you state the precision. A fraction in a
//     condition, such as a `FILTER`, does not count
//   - A parameter whose type is unknown, as in `JOIN (VALUES ($1))` or a macro → It is refused if it could be rounded. Write
//     `$1::DOUBLE`
//   - A list of strings from psycopg, in `contains($1, k)`, `len($1)` or `($1)[1]` → It is refused, since it could also be
//     text. Write `$1::text[]` or `$1::text`
//   - A parameter beside a number of 38 digits, as in `greatest(sum(price), $1)` → It is refused if it would be rounded. Cast
//     the sum to a type with more places
//
// The last check looks at the whole query, so it can refuse a harmless one.
//
// # The catalog
//
// The node answers queries on `pg_catalog` and `information_schema` itself, in milliseconds, as it does small queries that read
// no table. These need only the `read` role. Loaded tables and named outputs are in the schema `public`. One query cannot read
// both the catalog and a table.
//
// The catalog has everything that existed at the connection's first catalog query, and the connection's own changes. Other
// changes arrive within a round trip between sites, unless the site is cut off.
//
// Beyond 4 MiB of view definitions or about 200,000 columns, the largest relations are listed without their details. Beyond
// 40,000 relations, some of those whose users have the most are left out, and a view named `too many to list` says so.
//
// # Cursors and prepared statements
//
//   - Cursors move only forwards. A cursor is closed if a `FETCH` fails part of the way.
//   - If a prepared statement's columns change, it gets the error that makes drivers prepare it again. So does a binary `COPY`
//     whose columns differ from their last description.
//   - A statement fails, and changes nothing, if it waits for a load that changes the type which an untyped value was read as.
//     Send it again. With `SET braid.fixed_types = on`, any change of a column's type fails it.
//   - One user's connections to a node may hold 512 MiB together. That counts 1 MiB for each connection, its prepared
//     statements, and about 1 MiB for each open result, or four times its longest row. Beyond that a statement waits for the
//     user's other results, and fails if none of them moves. A row may have 128 MiB.
package pgwire
