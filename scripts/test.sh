#!/usr/bin/env bash
# Usage: scripts/test.sh [PYTEST_ARGUMENT]...
# Installs the dependencies, builds everything and runs the tests.
set -euo pipefail
cd "$(dirname "$0")/.."

scripts/install-packages.sh build test
scripts/build.sh
cmake --build build/release
scripts/build-previous-release.sh
ctest --test-dir build/release --parallel "$(nproc)" --output-on-failure --no-tests=error
/usr/bin/python3 -m pytest tests/integration --numprocesses auto --dist loadgroup "$@"
