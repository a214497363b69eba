# A site that has fallen behind

See [M5601](bugs/M5601.md).
