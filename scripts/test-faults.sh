#!/usr/bin/env bash
# Usage: scripts/test-faults.sh [PYTEST_ARGUMENT]...
# Injects every kind of fault once into walkv and PostgreSQL clusters under load. The disk faults
# mount file systems, in a private mount namespace, so this needs root.
set -euo pipefail
cd "$(dirname "$0")/.."

scripts/install-packages.sh build test
scripts/build.sh
unshare --mount /usr/bin/python3 -m pytest tests/integration -m fault_campaign --timeout=1200 \
  --numprocesses auto --maxprocesses 12 --dist loadgroup "$@"
