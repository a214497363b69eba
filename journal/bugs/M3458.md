# M3458: The manual's Airflow example asks for the wrong day under Airflow 3

Kind: wrong answer
Status: fixed

## How it showed, and its cause

It passed `{{ ds }}` as the night's day. In Airflow 2 that is the day which has ended. Airflow 3's default timetable makes it the day on which the run starts, so the night read a day that had only begun.

## The fix

The example subtracts a day, and says when not to. Rendered by Airflow 3.4.1 with its default timetable, a run at 00:30 on 5 January asks for 2027-01-04.

## The test

`TestTheAirflowExampleAsksForYesterday` in `internal/house` only reads the page. Airflow is not among the tests' tools.
