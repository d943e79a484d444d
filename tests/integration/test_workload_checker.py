"""Shows that each check of the other tests' workload can fail."""

import pytest
from workload import History, check_history

CONTENTS = {b"row:a": b"1", b"row:b": b"1", b"row_count": b"2"}
ROWS = {b"row:a": 1, b"row:b": 2}


def test_accepts_a_correct_history():
    check_history(History(ROWS, {b"row:c"}, {"node": [(0, None), (2, b"row:b")]}), CONTENTS)


@pytest.mark.parametrize(
    "history, contents, message",
    [
        (History(ROWS | {b"row:c": 3}), CONTENTS, "commits are lost"),
        (History(refused_rows={b"row:a"}), CONTENTS, "were executed"),
        (History(ROWS), CONTENTS | {b"row_count": b"3"}, "in part or twice"),
        (History({b"row:a": 1, b"row:b": 1}), CONTENTS, "share one position"),
        (History(reads={"node": [(2, b"row:b"), (1, b"row:a")]}), CONTENTS, "went backward"),
        (History(reads={"node": [(2, b"row:c")]}), CONTENTS, "abandoned history"),
        (History(ROWS, reads={"node": [(1, b"row:b")]}), CONTENTS, "abandoned history"),
    ],
)
def test_rejects_a_violation(history, contents, message):
    with pytest.raises(AssertionError, match=message):
        check_history(history, contents)
