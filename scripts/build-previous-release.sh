#!/usr/bin/env bash
# Builds release 0.3.0 from this repository's history into build/previous-release/{bin,lib}, for
# tests/integration/test_upgrade.py. WALWITNESS_PREVIOUS_RELEASE names an existing build instead.
set -euo pipefail
cd "$(dirname "$0")/.."

[[ -z ${WALWITNESS_PREVIOUS_RELEASE:-} ]] || exit 0

commit=9f9dde7add2126ae2b1e14182907d1f10c731561
output_directory=$PWD/build/previous-release
source_directory=$output_directory/source-$commit
mkdir -p "$source_directory"
# The files get the commit's time, so a second run compiles nothing.
git archive "$commit" | tar --extract --directory "$source_directory"
cd "$source_directory"
cmake --preset release --log-level=WARNING -DWALWITNESS_TESTS=OFF
cmake --build build/release --target walwitness walkv lab walwitness-proxy walwitness-redirect \
  postgres_module
ln --symbolic --force --no-dereference "$PWD"/build/release/{bin,lib} "$output_directory"
