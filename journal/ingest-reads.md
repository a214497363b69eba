# What a load reads

At 100 machines, loads and `braid doctor` [timed out reading other loads' lists](warehouse-at-size.md#the-day-failed).
