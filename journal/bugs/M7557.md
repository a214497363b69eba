# M7557: A load now and then aborts another that runs beside it from the same folder.

Kind: other promise
Status: fixed

## Who found it

The tester of the fixes to logs and restores, at e57a74e6.

## How it showed

Plain use, with no fault. `receipts.go` says that it "leaves alone a load whose loader is still running". A sound night should need no operator.

With 8 to 20 commands at once on a busy machine, each loading its own file of one folder, about one in 400 exits with 3: "store a split of ...: load ...: not found; if it was given up, load the files again". Its debt then holds jobs, and `braid seal` is refused, until that file is loaded again. No row is lost. It showed 6 times in about 2,900 loads, two of those with a97ca6ca.

## The cause

`receiptBook.begin` in `internal/run/load/receipts.go` creates the load's file, and only then locks it. The files are named by table and folder. Another command that ends in between runs `settle`, gets the lock, and calls `AbortLoad` on the running load.

## The fix

The file is made and locked under another name, and is then renamed. It cost nothing.

## The test

`check/bugs/M7557_one_load_aborts_another_of_the_same_folder.py`.
