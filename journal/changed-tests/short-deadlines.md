# Reproductions that took a deadline for an answer

Those of M1341, M1342 and M1343 gave a query three or five seconds, and took its failure for a wait. On a slow machine that could fail CI.
They now wait until the job has ended or names the input that it lacks. They demand the same rows and verdicts.

## The check

A second reader, a model, read the old and the new. They are stricter, since a wait must now give its reason. It ran the scripts of M1342 and M1343, which still show their limits.
