#!/usr/bin/env bash
# Runs the tests on a build with AddressSanitizer and UndefinedBehaviorSanitizer.
set -euo pipefail
cd "$(dirname "$0")/.."

scripts/install-packages.sh build test
cmake --preset sanitize --log-level=WARNING
cmake --build build/sanitize
ctest --test-dir build/sanitize --parallel "$(nproc)" --output-on-failure --no-tests=error
WALWITNESS_BIN=build/sanitize/bin /usr/bin/python3 -m pytest tests/integration \
  --numprocesses auto --dist loadgroup -m "not release_only"
