# M7050: A site can be removed with the last sound copy of a Python environment.

Kind: lost data
Status: fixed

## Who found it

It was a known limit, in journal/environments.md.

## How it showed

The copies of an environment at the two sites that stay have rotted, and the scrub has yet to find that. The third site is drained and removed, and no sound copy is left.

## The cause

A site's drain asked only whether two other sites listed every chunk.

## The fix

Each build is a claim of the site's proof, as each output is, so two sites that stay read it back. One that finds a bad chunk drops it, and fetches it again while the leaving site still has it.
The cost is one read of each environment at two sites, for a drain and again for the removal.

## The test

`TestASiteIsNotRemovedOnTheWordOfARottenEnvironment` in serve/membership.
