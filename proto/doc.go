// Package proto holds twinstep's schemas and the code generated from them.
//
// twinstep/v1 is the public API. twinstep/ledger is what coordinators write to
// their log and say to each other; it is no promise to anyone else.
//
// After changing a schema, run "go generate ./proto". breaking.sh checks that
// twinstep/v1 has only been added to.
package proto

//go:generate go tool -modfile=../tools/go.mod buf generate
