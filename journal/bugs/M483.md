# M483: An empty or null selection in a JSON drop takes the whole table

Kind: lost data
Status: fixed

## How it showed, and its cause

A tester found it on real processes, attacking [M357](M357.md). A drop with `"partition": ""`, as from a script's unset variable, took the whole table. Once decoded, an empty field is an absent one.

## The fix

A drop in JSON is refused if any field is empty or null, as it is on the command line. In the Go client an empty string is how a field is left out, so that is as it was.

## What it cost

Nothing.

## The test

`TestARequestInJSONWithAnUnknownOrEmptyFieldIsRefused` in `internal/serve/service`, whose new cases failed without the fix. The tester's script then passed.

## Attempts to break it

An independent tester sent a real node fourteen drops in JSON with an empty, null, blank, malformed or doubled field, under four content types. None dropped a row, and a sound one dropped its partition.
But `braid forgo` with an empty partition forgoes every failed load of the table, also on the command line (M533).
