# Seconds, one number a run. performance.md has each one's command and commit.
"A recurring night (warehouse)":
  cold (c29452b6): [146.3, 117.5, 120.2]
  braid: [31.3, 23.0, 28.1]
"TPC-H at scale factor 5":
  Trino 476: [122.6, 139.0]
  braid: [76.5]
