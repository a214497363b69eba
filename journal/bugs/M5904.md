# M5904: `braid environment add --replace` succeeds, and keeps the old code of a local package.

Kind: wrong answer
Status: open

## Who found it

The tester of the guards, at a97ca6ca.

## How it showed

Wrong answer. Plain use. "`--replace` sends only what has changed" (docs/python.md), and it replaces the environment "for all jobs that are submitted afterwards" (its help).

The requirements file names a package in a local folder, as a team's own feature code usually is. Its module is edited from `LIMIT = 200` to `LIMIT = 3000`, and the command is run again. It prints its usual success, and the function still gives 200. If `pyproject.toml` is edited too, the new code arrives. It repeated 3 times in 3, with uv 0.14.1, and also with `rules @ file://...`.

## The cause

The cause (inferred): `installPackages` in cmd/braid/environment.go runs `uv pip install --target` with uv's cache, which builds a local folder again only if its `pyproject.toml` or `setup.py` has changed. The chunks are then equal, and the command says nothing of that.

## The fix

None yet. The finder proposed this. Always rebuild packages that come from a folder, and say so when a replacement has changed nothing.

## The test

`check/bugs/M5904_replaced_environment_keeps_a_local_packages_old_code.py`.
