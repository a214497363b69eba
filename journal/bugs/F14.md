# F14: A UTF-8 file is loaded as garbage under `--encoding shift_jis` or `gbk`

Kind: wrong answer
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

docs/files.md says that with `--encoding` "a file that is plainly UTF-8 is refused". That holds only for encodings of one byte. 東京 is loaded as 譚ｱ莠ｬ under shift_jis and as 鏉变含 under gbk and gb18030, with exit code 0. Under utf-16le the whole file becomes one column's name. A site meets this on the night that an exporter moves to UTF-8, and an attachment keeps its flag for all later files. The file passes only if all its bytes happen to decode.

The test runs only where `l.single` is set (textfile/lines.go:171). Apply it to the raw bytes before any decoder: refuse the file if its first line that is not ASCII is valid UTF-8.

Reproduced 3 of 3 times with F14_utf8_read_as_another_encoding.py.

## The fix

The raw bytes are watched on their way to the decoder. The file is refused if they are UTF-8 to the end, or for 16 different characters outside ASCII.
The first such line alone would not do: about one character in seven of GBK is also valid UTF-8.

## What it cost

A tiny file whose every character happens to be valid in both encodings is refused, and must be converted to UTF-8 first.

## The test

`TestUTF8IsRefusedUnderAnyOtherEncoding` in `internal/run/load`, which failed without the fix.

## Attempts to break it

UTF-8 was offered under another encoding gzipped, as JSON lines, as plain ASCII and with a byte order mark. It was refused or read rightly. Sound files in UTF-16, Shift JIS and ISO-2022-JP were loaded.
