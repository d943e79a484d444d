#!/usr/bin/python3 -IB
"""Installed as PREFIX/bin/walwitness-lab; runs the package in PREFIX/lib/walwitness."""

import sys
from pathlib import Path

if __name__ == "__main__":
    sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "lib" / "walwitness"))
    from walwitness_lab.cli import main

    sys.exit(main())
