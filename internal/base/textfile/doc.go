// Package textfile reads a user's CSV and JSON files, and guesses nothing.
//
// It makes two promises. Every line of a file that it accepts is the header, a row or a part of one, but for blank
// lines, a sep= line, comments and empty rows at its end. And every value that it passes on can be cast to its column's type without being rounded or cut.
// All else is an Error with the file's name and the line's number or, if the user allows that, a Rejected.
//
// Infer finds the Shape of a file's values, from which the columns' types are chosen. Then Open gives the rows as text for
// DuckDB to cast, and checks each value against the type that was chosen, which may be the table's and not the file's. So
// the promises rest on Open alone. DuckDB never sees the file, and so no two parsers can disagree about it. See
// journal/strict-reading.md.
//
// # CSV
//
// The header names the columns and shows the delimiter: a comma, tab, `;` or `|`. The rest follows RFC 4180.
//
// Line → How it is read:
//
//   - One that ends in LF, CR LF or CR → As a row. A file that mixes lone CRs with LFs outside quotes is refused
//   - A blank one, or one of spaces → It is passed over. In a file of one column it is a row, and a blank one is NULL
//   - `sep=;` as the first, as for Excel → It names the delimiter
//   - One that begins with `#` → As the header or a row, unless `--comment '#'` is given
//   - One with a space after each delimiter, or with a delimiter at its end → Without those, if the header has them too. With
//     `--delimiter`, spaces are kept
//   - Rows of nothing but delimiters at the file's end → They are passed over, unless `--trust-rows` is given
//   - The header again, as `cat` leaves it → It is refused
//
// An empty field is NULL, with or without quotes. With `--null`, only that text is, and only without quotes; an empty field is
// then an empty string in a text column.
//
// With any `--encoding`, a file that is plainly UTF-8 is refused, so load files of different encodings apart. EBCDIC is not
// read.
//
// `--date-format` also reads digits, as with `%Y%m%d`, and infers dates from them for the years 1800 to 2199. A table's
// `BIGINT` stays one if another column has the dates. Otherwise the flag is refused if only some values of a new column are
// such dates, if a column of them is text or a number in the table, or if no column could hold a date. Name a column's type
// with `--type` to say that it is meant so.
//
// A field for a list, `MAP` or `STRUCT` column is JSON, or is written as `braid get` writes it: `[a, 'b, c']`, `{k=1}`, `{'x':
// 1}`. In that notation, an escape such as `\t` and a bare `None` are refused.
//
// These signs of a wrong header are refused:
//
// Flags → First line:
//
//   - none → It has a number or a date, or shares no name with the table
//   - `--columns` → It has nothing but words, and one of them is its own column's name
//   - `--delimiter` → It lacks that delimiter, and has a comma, tab, `;` or `|`
//
// A first load of nothing but words cannot be told from one with a header, so read the columns that the load announces.
//
// # Lines that are in doubt
//
// These are valid CSV, but are seldom meant as they are written, so the file is refused. `--trust-rows` accepts them all as
// they are. It may be added to a command that also finds loaded files, or to a repeated `braid attach`.
//
// The file has → Otherwise:
//
//   - a header with one of the names of `--columns` in another place, or in another order than another file of the load → Give
//     `--columns` in that file's order
//   - a title that is padded with delimiters, under `--header --columns` → Remove the title
//   - a row of words, most of which are their columns' names → Split the file there
//   - a first row of only words, such as units, that alone makes text of a new column → Remove it, or add `--null`
//   - a first row of dashes, as from sqlcmd → Remove it
//   - a line of UTF-8 after lines in the one-byte encoding that `--encoding` names → Write it in one encoding
//   - a last row that is labelled `Total`, `Sum` or the like, and has a column's sum → Remove it, or add `--comment Total,`
//   - other spaces around a column's name, and around text in that column → Remove them
//   - two ditto marks (`"`) that enclose whole rows; with a delimiter such as a tab, any two quotes that do → `--quote none`
//   - `\\` inside quotes, and neither a lone backslash nor a doubled quote there → `--escape '\'` for Spark's files, or
//     `--escape '"'`
//
// A total without a label, a subtotal, and a row of only delimiters among other rows are read as rows.
//
// # W3C logs
//
// With `--format w3c`, the `#Fields:` line names the columns, and other `#` lines are passed over. Fields are divided by tabs
// if the first row has one, and otherwise by spaces. A `-` is NULL. A file is refused if a later `#Fields:` line differs. Add
// `--quote none` if quotes are plain text.
//
// # JSON
//
// Each object is a row, and each key that any row has is a column. `--encoding` and `--date-format` apply.
//
// File → How it is read:
//
//   - An object on each line, with or without blank lines → As rows
//   - Objects end to end, as Firehose writes them, or indented over several lines → As rows
//   - An array of objects, or several such arrays → As rows
//   - One object around the rows, such as CloudTrail's `{"Records": [...]}` → As one row with a list. A row may have 32 MiB
//   - A row that is no object; a key that is there twice; two columns whose names differ only by case → It is refused
//   - A bare `NaN` or `Infinity`, as DuckDB and Python write them → As a `DOUBLE`
//
// Values → Type:
//
//   - Objects → `STRUCT`, or `MAP` if they have over 200 different keys
//   - An object that has always been `{}` → `MAP("NULL", "NULL")`, until a later load shows its keys
//   - Several JSON types in one place → `JSON`
package textfile
