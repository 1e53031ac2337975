#!/usr/bin/env bash
THIRD=1 exec bash "$(dirname "$0")/break-last5-1.sh"
