#!/usr/bin/env python3
"""Removes each safeguard in mutations.toml from the simulator, and expects a seed to fail."""

import argparse
import dataclasses
import json
import os
import pathlib
import re
import shlex
import subprocess
import sys
import tempfile
import tomllib
from concurrent.futures import ThreadPoolExecutor

REPOSITORY = pathlib.Path(__file__).resolve().parents[2]
BUILD_DIRECTORY = REPOSITORY / "build/release"
TARGET = "walwitness-simulator"
SIMULATOR = BUILD_DIRECTORY / "bin" / TARGET
# The seed that last detected each mutation. It is tried before the search.
SEED_PATH = pathlib.Path(__file__).with_name("mutation_seeds.json")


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
    if headers := [item.path for item in replacements if not item.path.endswith(".cc")]:
        raise SystemExit(f"a mutation can change only .cc files, not {headers}")
    sources = {item.path: (REPOSITORY / item.path).read_text() for item in replacements}
    for item in replacements:
        sources[item.path] = item.apply_to(sources[item.path])
    return sources


def run_build_step(command: list[str], directory: pathlib.Path = BUILD_DIRECTORY) -> str:
    result = subprocess.run(command, cwd=directory, capture_output=True, text=True)
    if result.returncode != 0:
        raise SystemExit(f"{shlex.join(command)} failed:\n{result.stdout}{result.stderr}")
    return result.stdout


def replace_output(command: list[str], output_path: pathlib.Path) -> list[str]:
    index = command.index("-o") + 1
    return [*command[:index], str(output_path), *command[index + 1:]]


def build_mutant(directory: pathlib.Path, replacements: list[Replacement]) -> pathlib.Path:
    """Links the mutated objects ahead of the build's libraries, whose own objects stay unused."""
    entries = json.loads((BUILD_DIRECTORY / "compile_commands.json").read_text())
    compile_commands = {entry["file"]: shlex.split(entry["command"]) for entry in entries}
    object_paths = []
    for path, content in mutate_sources(replacements).items():
        source_path = directory / path
        source_path.parent.mkdir(parents=True, exist_ok=True)
        source_path.write_text(content)
        object_paths.append(source_path.with_suffix(".o"))
        *command, _ = compile_commands[str(REPOSITORY / path)]
        run_build_step([*replace_output(command, object_paths[-1]), str(source_path)])
    link_line = run_build_step(["ninja", "-t", "commands", "-s", f"bin/{TARGET}"])
    linker, *flags = shlex.split(link_line.strip().removeprefix(": &&").removesuffix("&& :"))
    run_build_step([linker, *map(str, object_paths), *replace_output(flags, directory / TARGET)])
    return directory / TARGET


def find_failure(
    simulator: pathlib.Path, name: str, seeds: str, job_count: int
) -> tuple[int, str] | None:
    """Returns the lowest failing seed with its violation."""
    command = [str(simulator), "--seeds", seeds, "--jobs", str(job_count), "--max-failures", "1"]
    command += ["--postgres"] * name.startswith("postgres_")
    command += ["--separate-markers"] * name.endswith("_empty_record")
    command += ["--returning-witnesses"] * name.endswith("_orphan")
    command += ["--parallel-flush"] * name.startswith("postgres_parallel_")
    command += ["--short-history"] * name.endswith("_history")
    command += ["--object-store"] * ("offload_" in name)
    command += ["--failure-domains"] * name.startswith("domain_")
    command += ["--reuse-hosts"] * (name == "witness_history_truncation")
    result = subprocess.run(command, capture_output=True, text=True, errors="replace")
    failures = re.findall(r"^seed (\d+) failed: (.*)$", result.stdout, re.MULTILINE)
    if result.returncode != 0 and not failures:
        raise SystemExit(f"{shlex.join(command)} failed:\n{result.stderr}")
    return min(((int(seed), violation) for seed, violation in failures), default=None)


def check_mutant(
    name: str, mutant: pathlib.Path, seeds: str, job_count: int
) -> tuple[int | None, str]:
    """Returns the seed that fails only with the mutation, if any, and a description."""
    failure = find_failure(mutant, name, seeds, job_count)
    if failure is None:
        return None, f"NOT DETECTED in seeds {seeds}"
    seed, violation = failure
    if find_failure(SIMULATOR, name, f"{seed}..{seed}", 1) is not None:
        raise SystemExit(f"{name}: seed {seed} ALSO FAILS without the mutation: {violation}")
    return seed, f"detected by seed {seed}: {violation}"


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="mutations to check (default: all)")
    parser.add_argument("--seeds", default="1..20000", help="FIRST..LAST (default: %(default)s)")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--dry-run", action="store_true",
                        help="only check that every replacement applies")
    parser.add_argument("--record", action="store_true",
                        help=f"store the detecting seeds in {SEED_PATH.name}")
    arguments = parser.parse_args()
    mutations = load_mutations(arguments.names)
    for replacements in mutations.values():
        mutate_sources(replacements)
    if arguments.dry_run:
        return 0
    run_build_step(["ninja", f"-j{arguments.jobs}", TARGET])
    recorded_seeds: dict[str, int] = json.loads(SEED_PATH.read_text())
    undetected_count = 0
    with tempfile.TemporaryDirectory(prefix="walwitness-mutations-") as scratch_path:

        def check_recorded_seed(name: str) -> tuple[pathlib.Path, int | None, str]:
            mutant = build_mutant(pathlib.Path(scratch_path, name), mutations[name])
            seed = recorded_seeds.get(name, 1)
            return mutant, *check_mutant(name, mutant, f"{seed}..{seed}", 1)

        with ThreadPoolExecutor(arguments.jobs) as executor:
            results = list(executor.map(check_recorded_seed, mutations))
        for name, (mutant, seed, description) in zip(mutations, results):
            if seed is None:
                seed, description = check_mutant(name, mutant, arguments.seeds, arguments.jobs)
            print(f"{name}: {description}", flush=True)
            if seed is None:
                undetected_count += 1
            else:
                recorded_seeds[name] = seed
    if arguments.record:
        SEED_PATH.write_text(json.dumps(recorded_seeds, indent=2, sort_keys=True) + "\n")
    return 1 if undetected_count else 0


if __name__ == "__main__":
    sys.exit(main())
