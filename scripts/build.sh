#!/usr/bin/env bash
# Installs the build dependencies and builds the commands into build/release/bin/.
set -euo pipefail
cd "$(dirname "$0")/.."

scripts/install-packages.sh build
cmake --preset release --log-level=WARNING
cmake --build build/release --target programs
