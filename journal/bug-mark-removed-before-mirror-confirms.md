# The asynchronous mark was removed while a mirror still forbade promotions

**Found by** the simulator: PostgreSQL seed 10312 on ac2646d.

**Symptom.** The controller logged `permitting promotions`. The primary failed a second later, and every promotion asked for
`--allow-data-loss`.

**Cause.** The mark sets a flag on each witness. The controller removed it once the owner had cleared its flag. That revision voided
the mirror's checks, which began again a second later. A host could also keep the flag from a revision in which it was not listed.
[`status`](bug-mirror-forbids-promotion-unseen.md) already reported such a flag.

**Fix.** The mark is removed once every listed witness has confirmed the revision, and a joining host starts without the flag. The
simulator's faults no longer wait for a second after the removal.

**Tests.** `PrimaryIsReplacedOnceTheAsynchronousMarkIsRemoved` and `JoiningHostKeepsNoAsynchronousFlagOfAnEarlierRevision`.

**Cost.** A silent mirror keeps the mark until it is removed. It blocks promotions meanwhile in any case.
