#!/usr/bin/env bash
# Lints and type-checks measure/, and the annotated parts of check/ and python/, and runs the unit tests.
# It needs Debian's pyflakes3 and mypy.
set -euo pipefail
cd "$(dirname "$0")/.."
files=(measure/{accept,hard,transfers} measure/*.py measure/hosts/*.py check/cluster.py check/record.py)
pyflakes3 "${files[@]}"
MYPYPATH=measure:measure/hosts:check mypy --strict --scripts-are-modules --cache-dir /dev/null "${files[@]}"
# These scenarios have annotations, and the part of the kit that they call has none.
scenarios=(check/continuity.py check/everything.py check/legs.py check/lost.py check/overlaps.py check/parts.py check/pressures.py check/ranks.py check/restores.py check/small.py check/standing.py check/summary.py check/upgrades.py)
pyflakes3 "${scenarios[@]}"
MYPYPATH=check mypy --strict --allow-untyped-calls --allow-untyped-decorators --follow-imports silent --cache-dir /dev/null "${scenarios[@]}"
pyflakes3 python check/bugs
mypy --strict --allow-untyped-calls --follow-imports silent --cache-dir /dev/null python/twinstep/{client,jobs,program,progress,records}.py
python3 -B -m unittest discover --start-directory measure
