# A deposed primary's trigger showed a stale row

An independent model-run test of the PostgreSQL module found it. In a transaction that had already written, a deposed primary ran an
`UPDATE` and sent its trigger's notice with the old balance.

Such a write skips the round trip, because its commit proves the term. The manual excluded triggers, but the code did not. It now
applies the test of autocommit writes: only sequences and ordinary tables without triggers or foreign keys, and no user-defined
function, which had the same fault.

Test: `test_later_write_of_a_transaction_passes_no_stale_row_to_a_function`. Each other write, also one to a partitioned table or through a
view, now takes a round trip.

**Cost.** One round trip to the witness for each such write, which was not measured. It fails with 57P03 while the witness is unreachable.
