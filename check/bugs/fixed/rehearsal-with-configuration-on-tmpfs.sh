#!/usr/bin/env bash
COPY=1 exec bash "$(dirname "$0")/rehearsal-with-state-on-tmpfs.sh"
