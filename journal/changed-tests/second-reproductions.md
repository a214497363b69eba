# Reproductions that were changed after other bugs' fixes

- `B10_dropped_output_is_served.py` demanded, as part of its set-up, that `drop` succeeds at one of two sites while the other is cut off. Since [M170](../bugs/M170.md) that drop takes effect but is not confirmed,
  because the loss of that one site would bring the output back. With two sites the script now demands that answer. It still demands that the output is gone there, and its verdict on the cut-off site is unchanged.

An independent reader's verdict on B10: the change is right, and as strict. Only the set-up changed, it now demands one exact answer, and the case of three sites is as it was. The reader ran the script, which passed.
