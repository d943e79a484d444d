"""walkv is started on the data directory of another stream."""

import pytest
from lab import EAST_NODE, STREAM, CommandError, run_program


def hash_files(directory):
    return {path: hash(path.read_bytes()) for path in directory.rglob("*") if path.is_file()}


def start_refused_node(lab, directory, stream):
    flags = ("--name=other", f"--stream={stream}", f"--etcd={lab.etcd_url}", "--listen=127.0.0.1:0")
    with pytest.raises(CommandError, match="wrong_system_id"):
        run_program("walkv", *flags, "--peer-listen=127.0.0.1:0", f"--data-directory={directory}")


def test_directory_of_another_stream_is_left_unchanged(start_lab):
    lab = start_lab("--replicas=1", "--capacity=64MiB")
    lab.stop_nodes(EAST_NODE)
    directory = lab.get_data_directory(EAST_NODE)
    expected_hashes = hash_files(directory)
    start_refused_node(lab, directory, "other")
    assert hash_files(directory) == expected_hashes


class ChangedFilesError(AssertionError):
    pass


@pytest.mark.xfail(
    reason="the journal is opened before etcd is read", raises=ChangedFilesError, strict=True
)
def test_directory_of_a_stream_of_the_same_name_is_left_unchanged(start_lab):
    lab, other_lab = (start_lab("--replicas=1", "--capacity=64MiB") for _ in range(2))
    lab.stop_nodes(EAST_NODE)
    directory = lab.get_data_directory(EAST_NODE)
    expected_hashes = hash_files(directory)
    start_refused_node(other_lab, directory, STREAM)
    if hash_files(directory) != expected_hashes:
        raise ChangedFilesError
