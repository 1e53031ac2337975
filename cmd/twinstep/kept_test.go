package main

import (
	"archive/zip"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/rogpeppe/go-internal/testscript"

	"github.com/twinstep/twinstep/internal/network/identity"
	"github.com/twinstep/twinstep/internal/protocol/format"
	"github.com/twinstep/twinstep/internal/testbed/long"
)

// keptDir has small archives, with a node's data folder, receipts and evidence that a version really wrote.
// The keys in them belong to clusters that ran for a second. [releasedDir] has larger ones.
const keptDir = "testdata/kept"

var keptFormats = []format.Format{format.Data, format.Receipt, format.Evidence}

// keptName names an archive by its versions, as in "data-2.2.3_receipt-2.3_evidence-3.3".
func keptName() string {
	var parts []string
	for _, f := range keptFormats {
		parts = append(parts, f.Name+"-"+f.Version)
	}
	return strings.Join(parts, "_")
}

// What has this version's number or a release's must be read, with the answers that it gave when it was written.
// What has another number must be refused in plain words, and never be taken for a fault.
func TestWhatAVersionLeftBehindIsReadOrRefused(t *testing.T) {
	long.Test(t)
	current := filepath.Join(t.TempDir(), keptName()+".zip")
	t.Run("write", func(t *testing.T) { writeKept(t, current) })
	archives, _ := filepath.Glob(filepath.Join(keptDir, "*.zip"))
	for _, archive := range append(archives, current) {
		name := strings.TrimSuffix(filepath.Base(archive), ".zip")
		t.Run(name, func(t *testing.T) { readKept(t, archive, strings.Split(name, "_")) })
	}
}

func writeKept(t *testing.T, archive string) {
	params := scriptParams()
	params.Files = []string{filepath.Join(keptDir, "write.txtar")}
	params.Cmds["archive"] = func(ts *testscript.TestScript, _ bool, args []string) { writeArchive(ts, archive, args[0]) }
	testscript.Run(t, params)
}

func readKept(t *testing.T, archive string, versions []string) {
	params := scriptParams()
	params.Files = []string{filepath.Join(keptDir, "read.txtar")}
	params.Condition = func(name string) (bool, error) {
		if name == "first-release" {
			return slices.Contains(versions, "data-2.2.3"), nil
		}
		return slices.ContainsFunc(keptFormats, func(f format.Format) bool {
			known := append([]format.Numbers{format.Current}, format.Releases...)
			return name == "same-"+f.Name && slices.ContainsFunc(known, func(n format.Numbers) bool { return slices.Contains(versions, f.Name+"-"+f.In(n)) })
		}), nil
	}
	params.Cmds["list"] = listFiles
	params.Cmds["unpack"] = func(ts *testscript.TestScript, _ bool, _ []string) { unpackArchive(ts, archive) }
	testscript.Run(t, params)
}

// writeArchive never replaces one.
func writeArchive(ts *testscript.TestScript, archive, dir string) {
	file, err := os.OpenFile(archive, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o666)
	ts.Check(err)
	w := zip.NewWriter(file)
	ts.Check(errors.Join(w.AddFS(os.DirFS(ts.MkAbs(dir))), w.Close(), file.Close()))
}

// unpackArchive also moves the kept cluster to $ADDRESS, since its own port may be in use, and sets $TWINSTEP_TOKEN.
func unpackArchive(ts *testscript.TestScript, archive string) {
	unzip(ts, archive)
	tokens, _ := filepath.Glob(ts.MkAbs("*.token"))
	var was string
	for _, path := range append(tokens, ts.MkAbs("keys/admin.token")) {
		token, err := identity.ParseToken(strings.TrimSpace(ts.ReadFile(path)))
		ts.Check(err)
		was, token.Nodes[0] = token.Nodes[0], ts.Getenv("ADDRESS")
		ts.Check(os.WriteFile(path, []byte(token.String()), 0o600))
		ts.Setenv("TWINSTEP_TOKEN", token.String())
	}
	config := strings.ReplaceAll(ts.ReadFile("keys/node-1.conf"), was, ts.Getenv("ADDRESS"))
	ts.Check(os.WriteFile(ts.MkAbs("keys/node-1.conf"), []byte(config), 0o600))
}

// list DIR FILE writes the digests of the files in a folder.
func listFiles(ts *testscript.TestScript, _ bool, args []string) {
	var listing []byte
	ts.Check(filepath.WalkDir(ts.MkAbs(args[0]), func(path string, entry os.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			listing = fmt.Appendf(listing, "%s %x\n", path, sha256.Sum256([]byte(ts.ReadFile(path))))
		}
		return err
	}))
	ts.Check(os.WriteFile(ts.MkAbs(args[1]), listing, 0o666))
}

func unzip(ts *testscript.TestScript, archive string) {
	r, err := zip.OpenReader(archive)
	ts.Check(err)
	defer r.Close()
	ts.Check(os.CopyFS(ts.MkAbs("."), r))
}

func TestTheResultsOfABuildBeforeTheFirstReleaseAreSalvaged(t *testing.T) {
	for build, hasFiles := range map[string]bool{"3160071": false, "1fffd0c": true} {
		t.Run(build, func(t *testing.T) {
			params := scriptParams()
			params.Files = []string{"testdata/early/read.txtar"}
			params.Condition = func(string) (bool, error) { return hasFiles, nil }
			params.Cmds["list"] = listFiles
			params.Cmds["unzip"] = func(ts *testscript.TestScript, _ bool, _ []string) { unzip(ts, "testdata/early/"+build+".zip") }
			testscript.Run(t, params)
		})
	}
}
