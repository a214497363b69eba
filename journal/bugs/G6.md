# G6: A job's name can take a name inside another user's schema

Kind: security
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

sharing.md says that a schema "belongs to whoever first created it, with all that is in it". A job's name may have a dot, and is claimed as it stands.
So Eve can submit a job named `mart.routes` although Ada owns `mart`. While Ada's table exists, `braid get mart.routes` is refused for everyone. Whenever it does not, as while
dbt drops and remakes it, that command gives Eve's rows. A job named `public.rollup` does the same to Ada's `rollup`. SQL is not misled. It takes intent.
The cause is `service/sharing.go:57` with `service/output.go:94`. For a name with a dot, also check the owner of what comes before it, and treat `public.` and `main.` as that name itself.
A sibling: `ledger/keys.go:62` folds Unicode case and claims do not, so a loader's table `Kpi` with the Kelvin sign blocked Ada's job `kpi`.
Reproduced 3 of 3 times with G6_job_takes_a_name_in_another_users_schema.py.

## The fix

A job's name with a dot also needs the right to the table that it could mean: its schema, or the name after `public.` or `main.`. Owners are kept by a name's lower case in all alphabets, as loaded tables are.

## What it cost

A job whose name has a dot costs one more read of the ledger.

## The test

`TestAnotherSpellingDoesNotTakeAUsersName` in `internal/serve/service`, which failed without the fix.

## Attempts to break it

An independent reader submitted the job before the schema, or `public.kpi` before `kpi`. It then blocked the table's name, and was served under it while there was no table. `braid get` now passes over a job whose name has
another owner than the table that it could mean, and says to give its id. A name that an administrator first uses within a user's schema is that user's.
`TestAJobThatWasThereFirstDoesNotPassForAnothersTable` failed before.

A second reader tried dots inside quoted names, a rename to such a name, the Kelvin sign, and jobs named `MART.r`, `mart.r.x` and `mart.`. Each was refused. Names such as `public.mart.r` are accepted, but `braid get` takes none of them for a table, and no spelling that it does take gave the other user's rows.
