package main

import (
	"bytes"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"io/fs"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"
	"github.com/rogpeppe/go-internal/testscript"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/internal/protocol/format"
	"github.com/twinstep/twinstep/internal/testbed/long"
)

// releasedDir has an archive for each release, of a cluster that it has really run. An archive never changes.
const releasedDir = "testdata/released"

var keepRelease = flag.String("release", "", "add to "+releasedDir+" the archive of a release, from the `FOLDER` that has its name and its twinstep")

// keptBatches are those whose jobs have ended in an archive.
var keptBatches = []string{"mon", "files", "next", "fails", "lied", "alarmed", "wrong", "doubted", "trap", "stopped"}

// Neither may be left out: an archive that is not listed is never opened.
func TestTheArchivesAreThoseOfTheReleases(t *testing.T) {
	var want []string
	for _, release := range format.Releases {
		want = append(want, filepath.Join(releasedDir, release.Release+".zip"))
	}
	slices.Sort(want)
	if got, _ := filepath.Glob(filepath.Join(releasedDir, "*.zip")); !slices.Equal(got, want) {
		t.Errorf("the archives are %q, and format.Releases needs %q: see docs/internals/formats.md", got, want)
	}
}

// A format may go on changing until the changelog names its release. From then on it needs an archive.
func TestAVersionThatTheChangelogNamesIsListedAsARelease(t *testing.T) {
	changelog, err := os.ReadFile("../../CHANGELOG.md")
	if err != nil {
		t.Fatal(err)
	}
	newest := string(regexp.MustCompile(`(?m)^## (.*)$`).FindSubmatch(changelog)[1])
	last := format.Releases[len(format.Releases)-1]
	if last.Release = ""; last != format.Current && newest != "Unreleased" {
		t.Errorf("%s has a new format: list and keep this version as docs/internals/formats.md says", newest)
	}
}

func TestWhatEachReleaseStoredOpensWhole(t *testing.T) {
	if *keepRelease != "" {
		t.Run("write", func(t *testing.T) {
			params := releaseParams("write.txtar", filepath.Base(*keepRelease))
			setup := params.Setup
			params.Setup = func(env *testscript.Env) error {
				env.Setenv("PATH", *keepRelease+string(os.PathListSeparator)+env.Getenv("PATH"))
				return setup(env)
			}
			testscript.Run(t, params)
		})
		return
	}
	long.Test(t)
	for _, release := range format.Releases {
		t.Run(release.Release, func(t *testing.T) {
			t.Parallel()
			params := releaseParams("read.txtar", release.Release)
			params.Condition = func(name string) (bool, error) {
				switch name {
				case "same-jail":
					return format.Rules.In(release) == format.Rules.Version, nil
				case "older": // even the jobs that need no jail
					return release.Commitment != format.Current.Commitment, nil
				}
				return condition(name)
			}
			testscript.Run(t, params)
		})
	}
}

func releaseParams(script, release string) testscript.Params {
	archive, objects := filepath.Join(releasedDir, release+".zip"), s3mem.New()
	params := scriptParams()
	params.Files = []string{filepath.Join(releasedDir, script)}
	// bucket sets $BUCKET to an empty one. It is saved in an archive as a folder.
	params.Cmds["bucket"] = func(ts *testscript.TestScript, _ bool, _ []string) {
		ts.Check(objects.CreateBucket("lab"))
		server := httptest.NewServer(gofakes3.New(objects).Server())
		ts.Defer(server.Close)
		ts.Setenv("BUCKET", server.URL+"/lab")
		for _, name := range []string{"AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_REGION"} {
			ts.Setenv(name, "test")
		}
	}
	params.Cmds["archive"] = func(ts *testscript.TestScript, _ bool, args []string) {
		list, err := objects.ListBucket("lab", nil, gofakes3.ListBucketPage{})
		ts.Check(err)
		for _, listed := range list.Contents {
			object, err := objects.GetObject("lab", listed.Key, nil)
			ts.Check(err)
			data, err := io.ReadAll(object.Contents)
			ts.Check(err)
			path := filepath.Join(ts.MkAbs(args[0]), "bucket", listed.Key)
			ts.Check(os.MkdirAll(filepath.Dir(path), 0o777))
			ts.Check(os.WriteFile(path, data, 0o666))
		}
		ts.Check(os.RemoveAll(filepath.Join(ts.MkAbs(args[0]), "node", "replays")))
		writeArchive(ts, archive, args[0])
	}
	params.Cmds["unpack"] = func(ts *testscript.TestScript, _ bool, _ []string) {
		unpackArchive(ts, archive)
		ts.Setenv("RELEASE", release)
		config := regexp.MustCompile(`http://[^"]+/lab`).ReplaceAllString(ts.ReadFile("keys/node-1.conf"), ts.Getenv("BUCKET"))
		ts.Check(os.WriteFile(ts.MkAbs("keys/node-1.conf"), []byte(config), 0o600))
		ts.Check(fs.WalkDir(os.DirFS(ts.MkAbs("bucket")), ".", func(key string, entry fs.DirEntry, err error) error {
			if err == nil && !entry.IsDir() {
				data := ts.ReadFile(filepath.Join("bucket", key))
				_, err = objects.PutObject("lab", key, map[string]string{"Last-Modified": "Fri, 01 Jan 2027 00:00:00 GMT"}, strings.NewReader(data), int64(len(data)), nil)
			}
			return err
		}))
		// Only the bucket may have the outputs.
		cached, _ := filepath.Glob(ts.MkAbs("node/blobs/??/*"))
		for _, path := range cached {
			ts.Check(os.Remove(path))
		}
	}
	// owners takes all weight from the others, and gives each of these a slot and a token.
	params.Cmds["owners"] = func(ts *testscript.TestScript, _ bool, names []string) {
		tokens, _ := filepath.Glob(ts.MkAbs("*.token"))
		for _, path := range tokens {
			if name := strings.TrimSuffix(filepath.Base(path), ".token"); !slices.Contains(names, name) {
				ts.Check(ts.Exec("twinstep", "owner", "add", name, "--slots", "0"))
			}
		}
		for _, name := range names {
			ts.Check(ts.Exec("twinstep", "owner", "add", name, "--slots", "1"))
			if path := ts.MkAbs(name + ".token"); !slices.Contains(tokens, path) {
				ts.Check(os.WriteFile(path, []byte(ts.ReadFile("stdout")), 0o600))
			}
		}
	}
	// best BATCH JOB FROM requires that what is built on a job would take its output from that batch.
	params.Cmds["best"] = func(ts *testscript.TestScript, _ bool, args []string) {
		c, err := client.New(ts.Getenv("TWINSTEP_TOKEN"))
		ts.Check(err)
		defer c.Close()
		if runs, err := c.BestRuns(context.Background(), args[0]); err != nil || runs[args[1]].Batch != args[2] {
			ts.Fatalf("the best runs are %v: %v", runs, err)
		}
	}
	// record saves what the cluster says of its past, and compare requires that it still says so.
	params.Cmds["record"] = func(ts *testscript.TestScript, _ bool, _ []string) {
		eachRecord(ts, func(file, text string) { ts.Check(os.WriteFile(ts.MkAbs(file), []byte(text), 0o666)) })
	}
	params.Cmds["compare"] = func(ts *testscript.TestScript, _ bool, _ []string) {
		eachRecord(ts, func(file, text string) {
			if want, got := lasting(file, ts.ReadFile(file)), lasting(file, text); want == "" || got != want {
				ts.Fatalf("%s was\n%.2000s\nand is\n%.2000s", file, want, got)
			}
		})
	}
	return params
}

func eachRecord(ts *testscript.TestScript, visit func(file, text string)) {
	ask := func(file string, args ...string) string {
		_ = ts.Exec("twinstep", args...) // some exit 3, since not every job is accepted
		visit(file, ts.ReadFile("stdout"))
		return ts.ReadFile("stdout")
	}
	for _, batch := range keptBatches {
		ask(batch+".results", "results", batch, "--json")
		ask(batch+".receipt", "receipt", batch)
	}
	for line := range strings.Lines(ask("verdicts.jsonl", "verdicts", "--json")) {
		var verdict struct{ ID string }
		ts.Check(json.Unmarshal([]byte(line), &verdict))
		ask(verdict.ID+".evidence", "evidence", verdict.ID)
	}
}

// lasting returns the part of a record that no later version may change.
func lasting(file, text string) string {
	switch filepath.Ext(file) {
	case ".evidence":
		return text
	case ".receipt":
		return strings.Join(slices.DeleteFunc(strings.Split(text, "\n"), func(line string) bool { return !strings.HasPrefix(line, `{"_type"`) }), "\n")
	}
	var kept bytes.Buffer
	for line := range strings.Lines(text) {
		var r struct{ ID, Name, Outcome, SHA256, Root, Worker, Kind, Step, Alarm, Owners any }
		_ = json.Unmarshal([]byte(line), &r) // what is not JSON leaves nothing, and so differs
		fmt.Fprintln(&kept, r)
	}
	return kept.String()
}
