# A slot that could not catch up stopped commits for an hour

**Found by** an independent model-run test of reconfiguration.

**A lost machine with the witness and the current replica.** The other replica lagged, and only the lost host had its log. Its slot
could not break, because the dead replica was no connected substitute, so commits stopped at the cap until `--backfill-timeout`. Now a
connected replica needs no substitute to break at its cap, if the backfill has failed for 3 s and the witness holds all log of another slot.
It resyncs at once. If the lost machine returns, so does the other replica; if not, the lagging one was useless anyway.

Dropping the silent witness from the sources after 3 s was rejected: a reboot of that host would then cost a replica that is 400 GB
behind, and far from its cap, a full resync.

An independent model-run review found that the first version also broke a slot whose backfill had failed once and was advancing again,
because the error remained until the whole fetch ended. It is now cleared once a fetch passes the failed position.

**A resync that failed repeatedly.** With a full disk, a replica asked for a resync once a second. Each request doubled the time for
which the stream would wait for it, to 68 minutes after 14. Now only a break of the slot doubles that time, and each attempt has its own.
A replica that dies costs one delay of at most twice what its attempts have needed.

**Tests.** `BackfillTest.BreaksConnectedSlotAtItsCapIfOnlyASilentWitnessHasItsLog`,
`BackfillTest.KeepsConnectedSlotAtItsCapOnceTheBackfillAdvancesAgain` and
`RetentionPolicyTest.AttemptsThatFailBeforeTheCapDoNotLengthenTheThrottle`.

**Cost.** None in formats. The lagging replica resyncs even if the lost host would have returned a moment later.
