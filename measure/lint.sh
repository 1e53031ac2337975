#!/usr/bin/env bash
# Lints and type-checks measure/, and the part of check/ that it uses, and runs the unit tests.
# It needs Debian's pyflakes3 and mypy.
set -euo pipefail
cd "$(dirname "$0")/.."
files=(measure/accept measure/*.py check/cluster.py check/record.py)
pyflakes3 "${files[@]}"
MYPYPATH=measure:check mypy --strict --scripts-are-modules --cache-dir /dev/null "${files[@]}"
python3 -B -m unittest discover --start-directory measure
