#!/usr/bin/env bash
THIRD=1 exec bash "$(dirname "$0")/note-of-fast-clock.sh"
