package main

import (
	"archive/zip"
	"crypto/sha256"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/rogpeppe/go-internal/testscript"

	"github.com/twinstep/twinstep/internal/network/identity"
	"github.com/twinstep/twinstep/internal/protocol/format"
)

// keptDir has an archive for each version of the formats, with a node's data folder, receipts and
// evidence that this version really wrote. The keys in it belong to a cluster that ran for a second.
const keptDir = "testdata/kept"

// Saves writing the expected archive by hand. It is off because the test would then accept any change; turn it on after one that you
// meant. The gain was not measured. See journal/upgrades.md.
var keep = flag.Bool("keep", false, "add an archive of this version to "+keptDir+", as a release must; it never replaces one")

var keptFormats = []format.Format{format.Data, format.Receipt, format.Evidence}

// keptName names an archive by its versions, as in "data-2.2.3_receipt-2.3_evidence-3.3".
func keptName() string {
	var parts []string
	for _, f := range keptFormats {
		parts = append(parts, f.Name+"-"+f.Version)
	}
	return strings.Join(parts, "_")
}

// What has this version's number must be read, with the answers that it gave when it was written.
// What has another number must be refused in plain words, and never be taken for a fault.
func TestWhatAVersionLeftBehindIsReadOrRefused(t *testing.T) {
	current := filepath.Join(t.TempDir(), keptName()+".zip")
	if *keep {
		current = filepath.Join(keptDir, keptName()+".zip")
	}
	t.Run("write", func(t *testing.T) { writeKept(t, current) })
	archives, _ := filepath.Glob(filepath.Join(keptDir, "*.zip"))
	if !*keep {
		archives = append(archives, current)
	}
	for _, archive := range archives {
		name := strings.TrimSuffix(filepath.Base(archive), ".zip")
		t.Run(name, func(t *testing.T) { readKept(t, archive, strings.Split(name, "_")) })
	}
}

func writeKept(t *testing.T, archive string) {
	params := scriptParams()
	params.Files = []string{filepath.Join(keptDir, "write.txtar")}
	params.Cmds["archive"] = func(ts *testscript.TestScript, _ bool, args []string) {
		file, err := os.OpenFile(archive, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o666)
		ts.Check(err)
		w := zip.NewWriter(file)
		ts.Check(errors.Join(w.AddFS(os.DirFS(ts.MkAbs(args[0]))), w.Close(), file.Close()))
	}
	testscript.Run(t, params)
}

func readKept(t *testing.T, archive string, versions []string) {
	params := scriptParams()
	params.Files = []string{filepath.Join(keptDir, "read.txtar")}
	params.Condition = func(name string) (bool, error) {
		return slices.ContainsFunc(keptFormats, func(f format.Format) bool {
			known := append([]format.Numbers{format.Current}, format.Releases...)
			return name == "same-"+f.Name && slices.ContainsFunc(known, func(n format.Numbers) bool { return slices.Contains(versions, f.Name+"-"+f.In(n)) })
		}), nil
	}
	params.Cmds["list"] = func(ts *testscript.TestScript, _ bool, args []string) {
		var listing []byte
		ts.Check(filepath.WalkDir(ts.MkAbs(args[0]), func(path string, entry os.DirEntry, err error) error {
			if err == nil && !entry.IsDir() {
				listing = fmt.Appendf(listing, "%s %x\n", path, sha256.Sum256([]byte(ts.ReadFile(path))))
			}
			return err
		}))
		ts.Check(os.WriteFile(ts.MkAbs(args[1]), listing, 0o666))
	}
	// unpack also moves the kept cluster to $ADDRESS, since its own port may be in use.
	params.Cmds["unpack"] = func(ts *testscript.TestScript, _ bool, _ []string) {
		r, err := zip.OpenReader(archive)
		ts.Check(err)
		defer r.Close()
		ts.Check(os.CopyFS(ts.MkAbs("."), r))
		token, err := identity.ParseToken(strings.TrimSpace(ts.ReadFile("keys/admin.token")))
		ts.Check(err)
		config := strings.ReplaceAll(ts.ReadFile("keys/node-1.conf"), token.Nodes[0], ts.Getenv("ADDRESS"))
		ts.Check(os.WriteFile(ts.MkAbs("node.conf"), []byte(config), 0o600))
		token.Nodes[0] = ts.Getenv("ADDRESS")
		ts.Setenv("TWINSTEP_TOKEN", token.String())
	}
	testscript.Run(t, params)
}
