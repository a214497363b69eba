#!/usr/bin/env python3
"""Counts words: `words.py map` is the mapper, and `words.py add` both combines and reduces."""
import itertools
import sys

if sys.argv[1] == "map":
    for line in sys.stdin:
        for word in line.split():
            print(f"{word}\t1")
else:
    pairs = (line.split("\t") for line in sys.stdin)
    for word, counts in itertools.groupby(pairs, key=lambda pair: pair[0]):
        print(f"{word}\t{sum(int(count) for _, count in counts)}")
