#!/usr/bin/env bash
# Prints the licences and notices of everything that is linked into twinstep, for the
# platform that GOOS and GOARCH name. It fails if a module has no licence.
set -euo pipefail
cd "$(dirname "$0")/.."

# notices TITLE DIR
notices() {
	local files
	if ! files=$(find -L "$2" -maxdepth 2 -type f -printf '%P\n' | grep -iE '^(licen[cs]e|copying|notice|patents)' | grep -v '\.go$' | sort); then
		# A module that is one folder of a repository may have its licence only at the head of its source.
		files=$(grep -l 'Licensed under the Apache License' "$2"/*.go) || { echo "$1 has no licence" >&2; exit 1; }
		printf '\n======== %s\n\n' "$1"
		sed '/limitations under the License/q' "${files%%$'\n'*}"
		return
	fi
	while read -r file; do
		printf '\n======== %s: %s\n\n' "$1" "$file"
		cat "$2/$file"
	done <<<"$files"
}

echo "twinstep contains the Go modules below, unmodified. \`go mod download MODULE@VERSION\` fetches the source of each."
notices "Go $(go env GOVERSION)" "$(go env GOROOT)"
go list -deps -f '{{with .Module}}{{if not .Main}}{{.Path}}@{{.Version}} {{.Dir}}{{end}}{{end}}' ./cmd/twinstep | sort -u |
	while read -r module dir; do notices "$module" "$dir"; done
