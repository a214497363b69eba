# M2081: `--replace` drops the rows of what `--exclude` passes over

Kind: lost data
Status: fixed

After Spark had written one hour again, `--replace day=2027-01-04 --exclude hour=2` succeeded, said that it had passed over `hour=2`, and removed that hour's rows.
The site took the excluded files for ones that the rerun had deleted. With `--exclude`, a replacement that leaves any old file without a new version
is refused until `--drop-unmatched` is given. The cost is that a Spark rerun with `--exclude` needs that flag too. The reproduction tests both remedies.
