# M181: A link that redials keeps a full uplink down with its own handshakes

Kind: crash or hang
Status: fixed

## How it showed, and its cause

[untuned-exchanges.md](../untuned-exchanges.md) saw it. `wan` began two TLS handshakes every half second until one ended, even when the earlier ones had connected and were only slow.

## The fix

An attempt that has connected is left to end. There is one such with each gateway, and two at most (`choose` in `wan/dial.go`). Attempts that have not connected overlap as before, so a link that was cut returns as soon as it did.

## What it cost

If two gateways are paused at once, the third is tried after 5 s or more, unless their lead has given them up before.

## The test

`TestSlowHandshakesAreNotJoinedByMore` fails without the fix.

## Attempts to break it

An independent reader ran an exchange over links of 1 Mbps and 300 ms, which took 8 s. With two of a site's four gateways paused it took 11 s and 8 s, and with the site cut off for 12 s it took 20 s. No uplink was filled by other traffic.
By reading, a slow attempt still tries up to five paths to its gateway, so the handshakes are bounded but can be more than four. With the fix undone, its test failed.
