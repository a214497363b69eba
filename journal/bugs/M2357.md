# M2357: A CSV file that is cut inside its last value loads with the shortened value

Kind: wrong answer
Status: open

## How it showed, and its cause

[The review of 571efa79](review-of-571efa79.md) listed it under L11.
`2500` is cut to `25`, and the sum is 125 for 2,600. The load exits with 0, and only notes that the final line break is missing.

## What has been done

No fix has been tried yet. What is left is valid CSV. A load could still refuse a file without a final line break until a flag says that its writer omits it. No rule can see a cut at a row's end.

## The test

`check/bugs/M2357_csv_cut_in_its_last_value_loads.py` is expected to fail.
