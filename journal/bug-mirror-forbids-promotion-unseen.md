# A mirror forbade the promotion of a stream that showed as protected

**Found by** an independent model-run test of earlier known limits.

**Symptom.** With two witnesses, `synchronous_standby_names` was wrong for two seconds. `status` showed the stream as
protected again, the primary failed, and the promotion asked for `--allow-data-loss`.

**Cause.** Each witness checks the primary once per second. A promotion reads the flag of every witness, while `status` and
the readiness check read only the owner's.

**Fix.** Both read every witness's flag. The promotion cannot ignore the mirror's, which can stem from a later change that
the owner has not seen.

**Test.** `test_postgres_mirror_flag.py`.

**Cost.** The stream shows as protected up to a second later.
