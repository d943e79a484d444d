# A task limit aborted the log host

**Found by** a model-run reproduction of a failure that this journal had recorded.

**Symptom.** At `RLIMIT_NPROC`, the process ended with `std::system_error` within the first large writes.

**Cause.** `WorkerPool::submit` starts threads on demand, and did not catch the failure.

**Fix.** The job waits for one of the existing threads. A pool without any runs it inside the call, and tries to start a
thread again for the next job.

**Tests.** `WorkerPoolTest.RunsJobsAtTheTaskLimit`.

**Cost.** While a pool has no thread, its jobs block their event loop.
