#!/usr/bin/env bash
COPY=1 exec bash "$(dirname "$0")/break-last3-2.sh"
