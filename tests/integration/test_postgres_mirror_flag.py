"""Either of two witnesses can forbid a promotion, so `status` must ask both."""

from lab import CONTROLLERS, HOME_NODE, wait_until
from postgres_lab import PostgresLab

NAMES = "synchronous_standby_names"


def test_stream_is_unprotected_while_the_mirror_finds_the_primary_asynchronous(start_lab):
    lab = start_lab("--proxy-all-links", "--log-hosts=3", "--witnesses=2", lab_type=PostgresLab)
    entry = lab.wait_for_witnesses(2)
    owner = entry["log_host"]
    (mirror,) = {witness["name"] for witness in entry["witnesses"]} - {owner}
    lab.wait_for_stream("it is protected", lambda entry: entry["is_protected"])
    (names,) = lab.query(HOME_NODE, f"SHOW {NAMES}")
    # No controller marks the record, or replaces the mirror.
    lab.run_lab("pause", *CONTROLLERS)
    log_lengths = {host: len(lab.read_log(host)) for host in (owner, mirror)}

    def has_logged(host, text):
        return text in lab.read_log(host)[log_lengths[host]:]

    lab.alter_system(HOME_NODE, NAMES, "")
    wait_until(lambda: all(has_logged(host, NAMES) for host in log_lengths), "both see the change")
    lab.run_lab("partition", HOME_NODE, mirror)
    lab.alter_system(HOME_NODE, NAMES, names)
    wait_until(lambda: has_logged(owner, "is synchronous"), "the owner sees the correction")
    assert "may have acknowledged commits" in lab.get_stream()["unprotected_reason"]
    lab.run_lab("heal")
    lab.run_lab("resume", *CONTROLLERS)
    lab.wait_for_stream("it is protected again", lambda entry: entry["is_protected"])
