#!/usr/bin/env bash
# Builds the earlier releases from this repository's history, for tests/integration/test_upgrade.py:
# 0.1.0 into build/previous-release/, and 0.2.0 into its subdirectory 0.2.0/.
# WALWITNESS_PREVIOUS_RELEASE names an existing directory of that layout instead.
set -euo pipefail
cd "$(dirname "$0")/.."

[[ -z ${WALWITNESS_PREVIOUS_RELEASE:-} ]] || exit 0

build_release() (
  commit=$1
  output_directory=$2
  source_directory=$output_directory/source-$commit
  mkdir -p "$source_directory"
  # The files get the commit's time, so a second run compiles nothing.
  git archive "$commit" | tar --extract --directory "$source_directory"
  cd "$source_directory"
  cmake --preset release --log-level=WARNING -DWALWITNESS_TESTS=OFF
  cmake --build build/release --target walwitness walkv lab walwitness-proxy walwitness-redirect \
    postgres_module
  ln --symbolic --force --no-dereference "$PWD"/build/release/{bin,lib} "$output_directory"
)

build_release 51d82b1eddb2933cef7e58ab7e22109efd3c0194 "$PWD/build/previous-release"
build_release ac2646d6611e29226c2b5b9f73960d3146a33b1d "$PWD/build/previous-release/0.2.0"
