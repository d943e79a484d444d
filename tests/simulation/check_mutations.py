#!/usr/bin/env python3
"""Removes each safeguard in mutations.toml from a scratch copy, and expects a seed to fail."""

import argparse
import dataclasses
import os
import pathlib
import re
import shutil
import subprocess
import sys
import tempfile
import tomllib

REPOSITORY = pathlib.Path(__file__).resolve().parents[2]
TARGET = "walwitness-simulator"


@dataclasses.dataclass(frozen=True)
class Replacement:
    path: str
    original: str
    mutated: str

    def apply_to(self, source: str) -> str:
        """Replaces the one occurrence of `original`. Whitespace need not match."""
        pattern = r"\s+".join(re.escape(word) for word in self.original.split())
        result, match_count = re.subn(pattern, lambda _: self.mutated, source)
        if match_count != 1:
            raise SystemExit(f"{self.path} has {match_count} matches, expected 1: {self.original}")
        return result


def load_mutations(names: list[str]) -> dict[str, list[Replacement]]:
    table = tomllib.loads(pathlib.Path(__file__).with_name("mutations.toml").read_text())
    if unknown_names := set(names) - set(table):
        raise SystemExit(f"unknown mutations {sorted(unknown_names)}; choose from {list(table)}")
    return {name: [Replacement(**fields) for fields in table[name]] for name in names or table}


def mutate_sources(replacements: list[Replacement]) -> dict[str, str]:
    """Returns the mutated content by path."""
    sources = {item.path: (REPOSITORY / item.path).read_text() for item in replacements}
    for item in replacements:
        sources[item.path] = item.apply_to(sources[item.path])
    return sources


def run_build_step(directory: pathlib.Path, command: list[str]) -> None:
    # With CCACHE_BASEDIR, every scratch copy shares the cached objects of unchanged files.
    environment = os.environ | {"CCACHE_BASEDIR": str(directory), "CCACHE_NOHASHDIR": "1"}
    result = subprocess.run(command, cwd=directory, env=environment, capture_output=True, text=True)
    if result.returncode != 0:
        raise SystemExit(f"{' '.join(command)} failed:\n{result.stdout}{result.stderr}")


def find_failure(directory: pathlib.Path, seeds: str, job_count: int) -> tuple[int, str] | None:
    """Builds the simulator, and returns the lowest failing seed with its violation."""
    run_build_step(directory, ["ninja", "-C", "build/release", f"-j{job_count}", TARGET])
    command = [str(directory / "build/release/bin" / TARGET), "--seeds", seeds,
               "--jobs", str(job_count), "--max-failures", "1"]
    output = subprocess.run(command, capture_output=True, text=True, errors="replace").stdout
    failures = re.findall(r"^seed (\d+) failed: (.*)$", output, re.MULTILINE)
    return min(((int(seed), violation) for seed, violation in failures), default=None)


def check_mutation(directory: pathlib.Path, name: str, replacements: list[Replacement],
                   arguments: argparse.Namespace) -> bool:
    sources = mutate_sources(replacements)
    for path, content in sources.items():
        (directory / path).write_text(content)
    failure = find_failure(directory, arguments.seeds, arguments.jobs)
    for path in sources:
        shutil.copyfile(REPOSITORY / path, directory / path)
    if failure is None:
        print(f"{name}: NOT DETECTED in seeds {arguments.seeds}", flush=True)
        return False
    seed, violation = failure
    if find_failure(directory, f"{seed}..{seed}", arguments.jobs) is not None:
        raise SystemExit(f"seed {seed} also fails without the mutation {name}")
    print(f"{name}: detected by seed {seed}: {violation}", flush=True)
    return True


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="mutations to check (default: all)")
    parser.add_argument("--seeds", default="1..20000", help="FIRST..LAST (default: %(default)s)")
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    parser.add_argument("--dry-run", action="store_true",
                        help="only check that every replacement applies")
    arguments = parser.parse_args()
    mutations = load_mutations(arguments.names)
    for replacements in mutations.values():
        mutate_sources(replacements)
    if arguments.dry_run:
        return 0
    with tempfile.TemporaryDirectory(prefix="walwitness-mutations-") as scratch_path:
        directory = pathlib.Path(scratch_path)
        shutil.copytree(REPOSITORY, directory, dirs_exist_ok=True,
                        ignore=shutil.ignore_patterns("build", ".git"))
        run_build_step(directory, ["cmake", "--preset", "release"])
        results = [check_mutation(directory, name, replacements, arguments)
                   for name, replacements in mutations.items()]
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
