# M5802: With quarantine, a bad JSON line that begins with a whole object is rejected and also gives a row.

Kind: wrong answer
Status: fixed

## Who found it

The tester who tried cases that other tools have met, at a97ca6ca.

## How it showed

Wrong answer. Plain use, with one bad line. "A quarantined line is in `rejects.TABLE` once, and in no answer" (check/promises.md, 165).

A line has only the end of an event, from a nested object on: `{"k": 9777, "kg": 500}, "kg": 1}`. It is listed in `rejects.TABLE`, and the table also gets a row with k = 9777 and 500 kg, which is no event.
A line with a whole event and then a stray word, `{...}Killed`, is also both a row and a rejected line. Whoever corrects the rejected lines and loads them counts it twice. If the first line is cut three bytes later, it is only rejected.
Two writers whose lines interleave gave such a row too.
It repeated 4 times in 4.

## The cause

`seekRow` in internal/base/textfile/json_frames.go meets the bad rest of the line only after the object before it has been handed on as a row. `setAside` then rejects the whole line's text.

## The fix

Under quarantine, the reader looks at what follows an object on its line before that becomes a row (`spoilsLine`). A line that has already given a row cannot be rejected, so a later fault on it refuses the file.

What it cost: a load of such a file from before this fix gives fewer rows now, so it cannot be healed, and needs `--replace`.

## The test

`check/bugs/M5802_rejected_json_line_also_gives_a_row.py`, and `TestEachLineIsARowOrIsRejected` in internal/base/textfile.
