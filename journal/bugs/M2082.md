# M2082: A correction under another spelling of NULL counts beside the old rows

Kind: wrong answer
Status: fixed

In any column but text, `dock=NULL`, `dock=null` and `dock=__HIVE_DEFAULT_PARTITION__` are one value. They were three partitions, so `--replace` of one left the rows
of another. The rule for `hour=05` after `hour=5` covers them, and refuses the second spelling. The reproduction tests that, and that the word stays a value in text.
