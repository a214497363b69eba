// Package load adds a user's files to a table, from the user's own process.
//
// It names each file, asks the site which ones are new, converts those to
// Parquet splits, has the site store them, and commits them in one write. Until
// that write nothing is visible, and a load that is repeated adds only the files
// that are new. Files whose splits the site has lost are loaded first, in a write
// of their own that changes no row. Rows never leave the site.
//
// Where the files lie in a folder that the site's nodes share, the nodes do the
// reading and converting (crew.go, reader.go). A load that was interrupted is
// resumed by the same command (receipts.go).
//
// # Types
//
// In text, every value counts for its column's type, however far down it is. But for the nanoseconds of a `TIMESTAMPTZ`, a
// value gets a type only if nothing in it is lost:
//
// Written as → Type:
//
//   - `12`; up to 38 digits → `BIGINT`; `HUGEINT`
//   - `1.5`, `1e3`, `NaN` → `DOUBLE`
//   - `true`, `false` → `BOOLEAN`
//   - `2027-01-04`, `03:04:05` → `DATE`, `TIME`
//   - `2027-01-04 03:04:05`; with nanoseconds → `TIMESTAMP`; `TIMESTAMP_NS`
//   - a time that ends in `Z`, ` UTC` or `+02:00` → `TIMESTAMPTZ`, which cuts nanoseconds
//   - a UUID in lower case → `UUID` in JSON, and `VARCHAR` in CSV
//   - `01067`, `+49`, `0x1F`, `yes`, `T`, `01/02/2027` and all else → `VARCHAR`
//
// A load says if a new column of text looks like dates or numbers. `--type COLUMN=TYPE` overrides the inferred type. A time
// without an offset is in UTC. After 20,480 numbers or dates in one file's column, a value that cannot be read as one is taken
// for a mistake and refused; name the type `VARCHAR` if it is not one.
//
// A value that its column's type would change is refused, in every format:
//
// Value → Column → Allowed by naming the type with `--type`:
//
//   - `01067` → a number → yes
//   - `9007199254740993`, `12345678901234567.89` → `DOUBLE` → yes
//   - `123456789` → `FLOAT` → yes
//   - more digits after the second than the type keeps, but for nanoseconds in a text file's `TIMESTAMPTZ` → a time → yes
//   - a time that says it is in UTC → `DATE`, `TIMESTAMP` → yes
//   - `1.5`; `1.505` → an integer; `DECIMAL(10,2)` → no
//   - a time of day; an offset other than UTC's → `DATE`; `TIMESTAMP` → no
//
// The same holds inside a list, a `MAP` or a `STRUCT`. A number of 16 or 17 digits with an exponent or over six decimals is
// taken for a printed double, and its last digit may change. Name a `DECIMAL` type to keep it. In a text file, a `BLOB` must be
// written as `braid get` writes it, and an `INTERVAL` in whole units, but for its seconds.
//
// # Columns names
//
// Files are matched by their columns' names, in any order and case.
//
// Files → What happens:
//
//   - One has both `id` and `ID`, or `Ü` and `ü`, as columns or as fields of one struct → It is refused
//   - One shares no column with the table or, if that is new, with the load's other files → It is refused
//   - Those of an attached folder spell a column in ways that are alike only in lower case, such as `il` and `İl` → Jobs fail
//     and name both. Rename the column in some of the files
//
// # Types that change
//
// A later file may add columns and fields of a `STRUCT`, and may widen a type if no stored value changes. A load prints each
// such change, and each column that a file other than JSON lacks.
//
// From → To → Unless:
//
//   - An integer → A larger one
//   - An integer column → `DOUBLE` → It holds one beyond 2⁵³, even in replaced rows that can be brought back, or it has 64 bits
//     in an Iceberg or Delta table
//   - `DATE` → `TIMESTAMP` → It holds infinity, or a year from 290,000 on
//   - A date or time column → `TIMESTAMP_NS` → Braid cannot see that all its values lie in the years 1678 to 2261
//   - `"NULL"`, the type of text that has held no value → Any type
//   - An integer in a list, `MAP` or `STRUCT` † → `DOUBLE` → That field has ever held one beyond 2⁵³
//   - A column that is not nested and has only held NULLs, such as pandas' `DOUBLE` † → The type of a file that would otherwise
//     be refused
//
// † These need every load of the column to have allowed it. A load does not if it names the column with `--type`, or if a
// folder gives the column. Nor do the rows of an Iceberg or Delta table, or rows that a release without these two rules has
// stored.
//
// A column that holds dates or UUIDs never becomes text by itself, since filters would then match other rows. So a later file
// with `N/A` among its dates is refused. Correct the file, set the line aside or, in CSV, add `--null N/A`. A load with `--type
// id=VARCHAR` makes text of a column of UUIDs for good. With `--null` or `--type`, add `--skip-loaded` if the command also
// finds loaded files.
//
// Where a type cannot widen, values are read as the table's type. A Parquet column of only NULLs fits any. A file without rows
// gives its types only if one is a decimal, a date, a time or a `BIGINT`, and never gives `DOUBLE`. Text never turns a
// `DECIMAL` into a `DOUBLE`.
//
// # The order of loads
//
// A table's types and values do not depend on which site loaded first. Only the order of its columns and fields does, and the
// case of their names. That shows in `SELECT *`, and where a whole `STRUCT` is printed or sorted. A column of numbers or times
// never becomes text, so one order of loads may be refused where another is accepted. These are refused until `--type` names
// the column's type, since another order would have given other answers:
//
// The files have → The table has:
//
//   - text that by itself would get another type, such as `"12"` in JSON, `T` or `infinity` → a type that text can give, such
//     as `BIGINT` or `BOOLEAN`, that cannot become `VARCHAR`
//   - a folder's value that by itself would be text, such as `rate=1.5`, `test=true` or a time with `%3A` → a type that text
//     can give
//   - objects in JSON that would be a `MAP`, for having over 200 keys or keys that differ only by case → a `STRUCT` there
//   - lists or objects in JSON, or values of several JSON types in one place → `VARCHAR` there
//   - a `DECIMAL` in Parquet → `DOUBLE`
//   - a CSV column of nothing but spaces, or of empty strings under `--null` → no type for it yet
//
// So is one load that would make a number of a Parquet `BOOLEAN`, a `TIMESTAMP_NS` of a `TIMESTAMPTZ`, or for text's sake a
// `DOUBLE` of a `DECIMAL`. Otherwise one load gives the same table as several, with one exception: strings and other JSON
// values make a `JSON` column in one load, but stay text if the strings came earlier.
//
// Give that `--type` on every load. It does no harm on a night whose files lack the column. If the command also finds files
// that were loaded without the flag, add `--skip-loaded`.
//
// # Times with nanoseconds
//
// Docker, Kubernetes and Go write times like `2027-01-04T23:10:00.123456789Z`. Such text becomes a `TIMESTAMPTZ`, as in DuckDB,
// and is cut to microseconds. Each load says so once for each such column, and so does `braid attach`. For files that come to
// an attached location later, the site's log says so.
//
// To keep the digits, give a new column `--type time=TIMESTAMPTZ_NS`. Parquet's nanosecond instants get that type by default,
// unless you name `TIMESTAMPTZ`, which cuts them. DuckDB lacks a few functions for it, such as `epoch_ms`, and compares it with
// a `DATE` or a `TIMESTAMP` in UTC. So a job in another zone is refused if it has such a comparison. Cast the other value, as
// in `time >= DATE '2027-01-05'::TIMESTAMPTZ`.
//
// # Partitions
//
// A folder named `column=value` gives that column to the files below it. A file may have the column too, but a row with another
// value than the folder's is refused.
//
// Folder → Value:
//
//   - `dock=5`, `day=2027-01-04`, a time → `BIGINT`, `DATE`, `TIMESTAMP`, or `TIMESTAMPTZ` if it has a zone. All else is text.
//     Escapes such as `%3A` are undone first
//   - `dock=__HIVE_DEFAULT_PARTITION__` → NULL, of no type yet
//   - `dock=NULL`, in any case → As in DuckDB: the word in a text column, and NULL in any other. If a new column has no other
//     value, name its type with `--type`
//   - Azure's `resourceId=/…/y=2027/m=01/d=04/h=03/m=00` → The columns `y`, `m`, `d` and `h`
//   - `day=2027-1-4` → Refused, so that each day has one name
//   - `zip=01067`, `code=1e3` → It goes into an integer only with `--type`
//   - `hour=07`, `event_month=01`, or another field of a date or a time → `BIGINT`, as in Spark, where DuckDB makes it text
//
// `hour = '07'` and `hour < '12'` work on either type, but `year || month || day` has no padding. To keep it, give the first
// load `--type month=VARCHAR`.
//
// Two names are one partition if a query sees the same values in them. Escapes, and the order and case of the columns, never
// matter. So `hour=05` is `hour=5` as an integer, and `day=2027-01-04 00:00:00` is `day=2027-01-04` as a timestamp. As text,
// each pair is two partitions. Replacements, drops and seals all go by this.
//
// Once all of a table's partitions have some column, at any site, a file that has it neither as a folder nor as a column of its
// own is refused.
package load
