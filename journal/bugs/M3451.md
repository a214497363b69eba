# M3451: An `INSERT` over Flight SQL runs each time that its result is read

Kind: wrong answer
Status: fixed

## How it showed, and its cause

With ADBC's `adbc_execute_partitions`, one `INSERT` added no row until its result was read, and two rows after two reads. The ticket was the SQL, and `DoGet` ran it. The protocol lets a client read a ticket any number of times.

## The fix

Whatever is no query runs in `GetFlightInfo`, and its ticket holds only its warnings. `DoGet` refuses a ticket that holds such a statement, so reading never changes anything.

## The test

The part `writes` of `TestADBC`, in `internal/serve/flight`.
