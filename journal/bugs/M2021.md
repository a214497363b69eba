# M2021: A first load of only `dock=NULL` makes later numbers text

Kind: wrong answer
Status: fixed

The column became `VARCHAR`, so `max(dock)` over 9 and 10 was the word `NULL`. Such a load is now refused until the type is named, and the
word is NULL in any column but text. `TestFilesAreReadUnderTheNamesThatTheirWritersGive` in `run/load` tests it.
