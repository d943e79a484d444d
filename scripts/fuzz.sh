#!/usr/bin/env bash
# Usage: scripts/fuzz.sh [SECONDS]
# Runs each libFuzzer target for SECONDS (default 10). Corpora, logs and failing inputs are kept in
# build/fuzz/runs/TARGET/.
set -euo pipefail
cd "$(dirname "$0")/.."

run_fuzzer() {
  local directory=build/fuzz/runs/$2
  mkdir -p "$directory/corpus"
  if ! "build/fuzz/fuzz/$2" -seed=1 -max_total_time="$1" -artifact_prefix="$directory/" \
    "$directory/corpus" >"$directory/log" 2>&1; then
    tail -n 60 "$directory/log"
    return 1
  fi
  echo "$2: $(grep '^Done' "$directory/log")"
}
export -f run_fuzzer

scripts/install-packages.sh build lint
cmake --preset fuzz --log-level=WARNING
cmake --build build/fuzz --target fuzzers
find build/fuzz/fuzz -type f -printf '%f\n' |
  xargs -n 1 -P "$(nproc)" bash -c 'run_fuzzer "$@"' run_fuzzer "${1:-10}"
