# A full file system cost a log host its vote for every stream

**Found by** an independent model-run test of storage.

**Symptom.** On a full file system, the 42nd new stream made the mark file cross a block boundary. From then on no
stream failed over.

**Cause.** Each save writes all marks, and the files had no reserved space, so one mark that did not fit failed every
later save.

**Fix.** Both files reserve twice their content. If that is used up and the file system is full, a save omits the
subjects that were never durable, and only votes on those fail. A fixed reserve of 256 KiB per file was tried first; the
simulator showed that it exceeds the capacity of small journals.

**Tests.** `MarkStoreTest.SavesKnownSubjectsOnAFullFileSystem`.

**Cost.** No format changes; the files end in zeros. While its file system stays full, a host cannot vote on new streams
beyond the reserve, and their readiness checks say so.
