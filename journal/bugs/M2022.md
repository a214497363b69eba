# M2022: With `--columns`, Excel's `sep=,` line is loaded as a row

Kind: wrong answer
Status: fixed

In a file of two columns it has the right number of fields. It now names the delimiter.
`TestLinesThatAreNoRowsArePassedOverOrNamed` in `run/load` tests it.
