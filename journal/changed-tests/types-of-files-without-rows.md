# The types of a file without rows

The case `no-rows` of `TestAvroGivesTheValuesThatWereWrittenOrIsRefused` expected an Avro file's `long` column to have no type.
That was the bug [M2743](../bugs/M2743.md), so it now expects `n BIGINT`. The comparison is still exact.

## The check

A second reader (a model) read both, and ran nothing. The case is as strict: its file is unchanged, and the whole result is still compared.
