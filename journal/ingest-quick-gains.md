# Five quick gains in ingest

Each load was four writes to the global ledger and over 100 reads, and several costs grew with the number of shippers.
These five changes keep that design, and remove what grew. `bench/ingest` measures them.
