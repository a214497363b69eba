# Seconds, one number a run. performance.md has each one's command and commit.
"A recurring night (days)":
  without slices (571efa79): [85.8, 78.6, 91.6]
  braid: [43.6, 43.4, 58.4]
"A night of 200 new jobs (backlog)":
  copy to one site: [190.8, 198.6, 200.7]
  merge at one site: [93.8, 130.3, 105.1]
  tuned pipeline: [47.3, 72.1, 72.4]
  braid: [38.9, 68.8, 68.7]
"One large rollup (common-keys)":
  ClickHouse 18: [166.6, 290.4, 213.5]
  braid: [25.9, 27.4, 27.5]
"Four large joins (joins)":
  ClickHouse 18: [64.7, 144.2, 85.8]
  braid: [10.4, 9.3, 8.9]
