# The drain of a downgrade left a record that 0.1.0 ignores

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A log host was drained in order to downgrade it. After the controllers' downgrade, its former streams did not fail over.

**Cause.** The drain added a witness within the term, which gives the record version 3 until the next term.

**Fix.** While a log host of 0.1.0 is registered, a controller starts a new term for each such stream with one witness. Writing version 1 after the
move was rejected: 0.1.0 would drop `added_revision`, which fences the witness's sessions. A new term in every drain would pause commits
in clusters that never downgrade.

**Test.** `test_downgrade.py`, which waits for the version before it downgrades the controllers.

**Cost.** One short pause per moved stream when the first host is downgraded. If the controllers are downgraded first, `move --new-term` is still needed.
