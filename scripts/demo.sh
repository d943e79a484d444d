#!/usr/bin/env bash
# Installs packages, builds, and runs workloads/demo.toml: it starts a local cluster, runs load,
# kills a primary, fails over, verifies every acknowledged commit, prints figures and cleans up.
set -euo pipefail
cd "$(dirname "$0")/.."

scripts/build.sh
exec build/release/bin/walwitness-bench run workloads/demo.toml
