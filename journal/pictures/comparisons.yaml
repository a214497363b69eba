# Seconds, one number a run. ../earlier-figures.md has each one's command and commit.
common-keys, scale 1 (2c3af94):
  Spark: [331.4]
  one reducing site: [295]
  braid: [24.4]
night, scale 1 (9f03512):
  Spark: [296.5]
  braid: [33.4]
250 nodes, a 25 GB night (2c3af94):
  the ideal: [149.9]
  braid: [113.7]
1,000 nodes, a 100 GB night (2c3af94):
  the ideal: [145.3]
  braid: [115.5, 108.4]
