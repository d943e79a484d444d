# A log host's status exceeded one frame

**Found by** an independent model-run test of the core.

**Symptom.** With about 260 streams of 32 dead replicas each, polls of their log host failed, and `status` called it unreachable.

**Cause.** Each replica's readiness problem could take 1 KiB, and the status repeats it, whatever their number.

**Fix.** The problems of one host's streams share 512 KiB, and are cut alike.

**Test.** `ReadinessTest.StatusOfManyFailedReplicasFitsInOneFrame`. The reproduction on real processes takes 13 minutes, and was not repeated.

**Cost.** With more than 500 problems on one host, their texts are shorter.

**Limit.** Names and slots alone fill the frame at roughly 10,000 replicas per host, if every name has 63 characters. Paging the status would remove that.
