# Seconds of the scored night, one number a run. slices.md has the method.
windows, 3 of 51 jobs new or edited:
  571efa79: [84.3, 68.4, 73.6]
  braid with slices: [31.6, 35.6, 35.4]
windows, half of the jobs:
  571efa79: [73.4]
  braid with slices: [60.8]
windows, nearly all jobs:
  571efa79: [82.2]
  braid with slices: [68.6]
all-at-once:
  571efa79: [77.4, 75.8]
  braid with slices: [82.5, 74.4]
