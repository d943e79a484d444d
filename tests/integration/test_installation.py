"""The Debian package and `cmake --install`. Neither test changes the system."""

import json
import os
import shutil
import signal
import subprocess

import pytest
from lab import PROGRAM_DIRECTORY, REPOSITORY_DIRECTORY, wait_until


def run_command(*arguments, **options):
    result = subprocess.run(list(map(str, arguments)), capture_output=True, text=True, **options)
    assert result.returncode == 0, result.stdout[-3000:] + result.stderr[-3000:]
    return result.stdout


def run_main_job(prefix):
    """Destroys a primary under load, and checks the clients' history against the promises."""
    workload = prefix / "share/walwitness/workloads/demo.toml"
    command = (prefix / "bin/walwitness-bench", "run", workload, "--json")
    report = json.loads(run_command(*command, cwd=prefix))
    assert report["verification_errors"] == 0
    assert report["commits_per_s"] > 0


@pytest.fixture(scope="module")
def package_root(tmp_path_factory):
    directory = tmp_path_factory.mktemp("package")
    run_command("cpack", "--config", PROGRAM_DIRECTORY.parent / "CPackConfig.cmake", cwd=directory)
    [package] = directory.glob("walwitness_*.deb")
    assert "libssl3" in run_command("dpkg-deb", "--field", package, "Depends")
    run_command("dpkg", "--extract", package, directory / "root")
    yield directory / "root"
    shutil.rmtree(directory)


@pytest.mark.xdist_group("package")
def test_package_runs_the_main_job(package_root):
    run_main_job(package_root / "usr")
    module_directory = run_command("pg_config", "--pkglibdir").strip().lstrip("/")
    assert (package_root / module_directory / "walwitness.so").is_file()


def test_module_package_holds_only_the_module(tmp_path):
    configuration = PROGRAM_DIRECTORY.parent / "CPackModuleConfig.cmake"
    run_command("cpack", "--config", configuration, cwd=tmp_path)
    server_package = "postgresql-" + run_command("pg_config", "--version").split()[1].split(".")[0]
    [package] = tmp_path.glob(f"{server_package}-walwitness_*.deb")
    assert server_package in run_command("dpkg-deb", "--field", package, "Depends")
    lines = run_command("dpkg-deb", "--contents", package).splitlines()
    module_directory = run_command("pg_config", "--pkglibdir").strip()
    paths = [line.split()[-1] for line in lines if not line.endswith("/")]
    assert paths == [f".{module_directory}/walwitness.so"]


@pytest.mark.xdist_group("package")
def test_package_raises_the_tcp_buffer_limits(package_root):
    lines = (package_root / "usr/lib/sysctl.d/30-walwitness.conf").read_text().splitlines()
    max_bytes = {line.split()[0]: int(line.split()[-1]) for line in lines if line[0] != "#"}
    assert max_bytes == {"net.ipv4.tcp_wmem": 64 << 20, "net.ipv4.tcp_rmem": 64 << 20}


@pytest.mark.xdist_group("package")
@pytest.mark.parametrize(
    "unit, config_name",
    [("walwitness", "serve"), ("walwitness-controller", "controller"), ("walkv@", "walkv-ledger")],
)
def test_unit_accepts_its_example_configuration(package_root, unit, config_name):
    text = (package_root / f"usr/lib/systemd/system/{unit}.service").read_text()
    [command] = [line.partition("=")[2] for line in text.splitlines() if "ExecStart=" in line]
    config_directory = package_root / "usr/share/walwitness/config"
    command = command.replace("/etc/walwitness", str(config_directory)).replace("%i", "ledger")
    assert f"{config_name}.toml" in command
    # The missing CA ends the process after it has parsed everything, and before it listens.
    program, *arguments = *command.split(), "--tls-ca=missing.crt"
    result = subprocess.run([package_root / "usr/bin" / program, *arguments], capture_output=True)
    assert b"cannot load the TLS CA from 'missing.crt'" in result.stderr


@pytest.mark.xdist_group("package")
def test_example_builds_from_installed_files_and_replicates(package_root, start_lab, tmp_path):
    source_directory = package_root / "usr/share/walwitness/examples/counter"
    run_command("cmake", "-S", source_directory, "-B", tmp_path, "-G", "Ninja",
                f"-DCMAKE_PREFIX_PATH={package_root}/usr")
    assert str(REPOSITORY_DIRECTORY) + "/" not in (tmp_path / "build.ninja").read_text()
    run_command("cmake", "--build", tmp_path)

    lab = start_lab()
    command = [tmp_path / "counter", lab.etcd_url, "counter"]
    primary, replica = processes = [
        subprocess.Popen([*command, name, tmp_path / name], stdout=subprocess.PIPE, text=True)
        for name in ("node-a", "node-b")
    ]
    try:
        lab.retry_walwitness("stream", "create", "counter", "--primary=node-a", "--replica=node-b")
        assert primary.stdout.readline() == "primary value=1\n"
        primary.send_signal(signal.SIGKILL)
        wait_until(lambda: replica.stdout.readline().startswith("primary"), "node-b is promoted")
    finally:
        for process in processes:
            process.kill()
            process.communicate()
        shutil.rmtree(tmp_path)


def test_installation_from_git_url_runs_the_main_job(tmp_path):
    """The clone builds from the compiler cache of this checkout's build."""
    origin, clone, prefix = tmp_path / "origin.git", tmp_path / "clone", tmp_path / "prefix"
    run_command("git", "init", "--bare", origin)
    git = ("git", f"--git-dir={origin}", f"--work-tree={REPOSITORY_DIRECTORY}")
    run_command(*git, "add", "--all")
    run_command(*git, "-c", "user.name=test", "-c", "user.email=test@localhost", "commit", "-m.")
    run_command("git", "clone", origin.as_uri(), clone)
    run_command("cmake", "--preset", "release", "-DWALWITNESS_TESTS=OFF", cwd=clone)
    job_count = len(os.sched_getaffinity(0))
    run_command("cmake", "--build", "build/release", "-t", "programs", f"-j{job_count}", cwd=clone)
    run_command("cmake", "--install", "build/release", "--prefix", prefix, "--strip", cwd=clone)
    shutil.rmtree(clone)
    run_main_job(prefix)
    shutil.rmtree(tmp_path)
