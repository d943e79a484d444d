"""The changelog's step before a downgrade, in a zone that has one log host."""

from lab import LOG_HOST, STREAM


def test_move_to_the_present_host_takes_a_new_term(start_lab):
    lab = start_lab("--log-hosts=1")
    lab.retry_walwitness("move", STREAM, "--to", "host-east-0")
    lab.retry_walwitness("move", STREAM, "--to", LOG_HOST)
    term = lab.get_stream()["term"]

    lab.run_walwitness("move", STREAM, "--to", LOG_HOST, "--new-term")

    assert lab.get_stream()["term"] > term
