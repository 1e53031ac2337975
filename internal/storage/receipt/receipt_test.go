package receipt

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"golang.org/x/mod/sumdb/tlog"
	"golang.org/x/sync/errgroup"

	"github.com/twinstep/twinstep/internal/network/identity"
	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/statement"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/testbed/long"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

const output = "the last state"

// acceptance returns a statement that two workers have signed, on a trace of one leaf.
func acceptance() *statement.Statement {
	last, marks := content.Of([]byte(output)), make([]byte, sha256.Size)
	root := sha256.Sum256(append(append([]byte{0}, marks...), last.Sha256...))
	spec := &pb.Spec{Program: []byte("ocean"), Input: content.Of([]byte("seed=1")), Steps: 10}
	s := statement.OfResult("mon", "a", spec, &pb.Result{Outcome: pb.Outcome_OUTCOME_ACCEPTED, Output: last, Root: root[:]})
	s.OutputPath = marks
	for attempt, owner := range []string{"north", "south"} {
		public, key, _ := ed25519.GenerateKey(nil)
		c := &pb.Commitment{Root: root[:]}
		trace.SignCommitment(key, &pb.Task{Attempt: uint64(attempt), Spec: spec}, c)
		s.Commitments = append(s.Commitments, statement.Commitment{Signer: statement.Signer{Owner: owner, Worker: "w", Attempt: c.Attempt, Key: []byte(public), Signature: c.Signature}})
	}
	return s
}

// issue returns the receipt for s, in a log that has four other statements.
func issue(i *Issuer, s *statement.Statement) []byte {
	return issuePart(i, s, Cover{Batch: "mon", Jobs: 3, OneJob: true})
}

func issuePart(i *Issuer, s *statement.Statement, cover Cover) []byte {
	var stored []tlog.Hash
	hashes := tlog.HashReaderFunc(func(indexes []int64) (found []tlog.Hash, _ error) {
		for _, index := range indexes {
			found = append(found, stored[index])
		}
		return found, nil
	})
	for n, line := range [][]byte{{0}, {1}, s.Encode(), {3}, {4}} {
		stored = append(stored, must(tlog.StoredHashes(int64(n), line, hashes))...)
	}
	return i.Receipt(must(i.Prove([]Entry{{s, 2}}, 5, hashes)), cover)
}

func newIssuer() *Issuer { return must(NewIssuer(must(identity.NewCA()))) }

func flip(data []byte, bit int) []byte {
	flipped := bytes.Clone(data)
	flipped[bit/8] ^= 1 << (bit % 8)
	return flipped
}

func TestEveryBitOfAReceiptMatters(t *testing.T) {
	long.Test(t)
	text := issue(newIssuer(), acceptance())
	must(Verify(text))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for bit := range 8 * len(text) {
		group.Go(func() error {
			if _, err := Verify(flip(text, bit)); err == nil {
				return fmt.Errorf("bit %d of byte %d does not, in:\n%s", bit%8, bit/8, text)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		t.Error(err)
	}
	for _, altered := range [][]byte{text[:len(text)-2], append(bytes.Clone(text), "\n."...), bytes.Replace(text, []byte("\n\n-----"), []byte("\n— other AAAAAAAA\n\n-----"), 1)} {
		if _, err := Verify(altered); err == nil {
			t.Errorf("this passed:\n%s", altered)
		}
	}
}

func TestAReceiptOutlivesWhatMailAndEditorsDoToLineBreaks(t *testing.T) {
	text := string(issue(newIssuer(), acceptance()))
	for _, changed := range []string{text + "\n", strings.TrimSuffix(text, "\n"), strings.ReplaceAll(text+"\n", "\n", "\r\n")} {
		if _, err := Verify([]byte(changed)); err != nil {
			t.Errorf("%v: %q", err, changed)
		}
	}
}

func check(r *Receipt, path string) error {
	_, err := r.CheckOutput(path)
	return err
}

// writeOutput returns a folder that holds out/series, and receipts for that file and for the folder.
func writeOutput(t *testing.T) (dir, path string, file, folder *Receipt) {
	dir = t.TempDir()
	path = filepath.Join(dir, "out", "series")
	must(0, os.Mkdir(filepath.Dir(path), 0o777))
	must(0, os.WriteFile(path, []byte(output), 0o666))
	listing := sha256.Sum256(fmt.Appendf(nil, "%x  out/series\n", sha256.Sum256([]byte(output))))
	s := statement.OfResult("mon", "a", nil, &pb.Result{Outcome: pb.Outcome_OUTCOME_ACCEPTED, Files: &pb.Files{Sha256: listing[:]}})
	folder = &Receipt{Cover: Cover{OneJob: true}, Entries: []Entry{{Statement: s}}}
	return dir, path, must(Verify(issue(newIssuer(), acceptance()))), folder
}

func TestStrayFilesAreNamed(t *testing.T) {
	dir, path, _, folder := writeOutput(t)
	must(0, os.Chtimes(path, time.Time{}, time.Now().Add(-time.Hour)))
	add := func(name string, age time.Duration, want string) {
		must(0, os.WriteFile(filepath.Join(dir, name), nil, 0o666))
		must(0, os.Chtimes(filepath.Join(dir, name), time.Time{}, time.Now().Add(-age)))
		if err := check(folder, dir); err == nil || !strings.HasSuffix(err.Error(), want) {
			t.Errorf("with %s: %v", name, err)
		}
	}
	add(".DS_Store", 2*time.Hour, `also holds [".DS_Store"]`)
	add(".DS_Store", time.Minute, `also holds [".DS_Store"]`)
	add("out/plot.png", 0, `also holds [".DS_Store" "out/plot.png"]`)
}

func TestEveryBitOfAnOutputMatters(t *testing.T) {
	dir, path, file, folder := writeOutput(t)
	for bit := range 8 * len(output) {
		must(0, os.WriteFile(path, flip([]byte(output), bit), 0o666))
		if check(file, path) == nil || check(folder, dir) == nil {
			t.Fatalf("bit %d does not", bit)
		}
	}
	must(0, os.WriteFile(path, []byte(output), 0o666))
	must(0, check(file, path))
	must(0, check(folder, dir))
	t.Chdir(dir)
	must(0, check(folder, "."))

	must(0, os.WriteFile(".hidden", nil, 0o666))
	if check(folder, dir) == nil {
		t.Error("a folder with one more file passed")
	}
	must(0, os.Rename(path, ".hidden"))
	if check(folder, dir) == nil {
		t.Error("a folder whose file has another name passed")
	}
}

func TestTheLogsOwnKeyCannotVouchForWhatWorkersDidNotSign(t *testing.T) {
	for want, forge := range map[string]func(*statement.Statement){
		"did not sign":          func(s *statement.Statement) { s.Spec.Steps++ },
		"does not end in":       func(s *statement.Statement) { s.Subject[0].Digest.SHA256[0]++ },
		"does not end in this":  func(s *statement.Statement) { s.Subject[0].Digest = statement.Digest{DirHash: s.Root} },
		"fewer than two":        func(s *statement.Statement) { s.Commitments = s.Commitments[:1] },
		"fewer than two owners": func(s *statement.Statement) { s.Commitments[1] = s.Commitments[0] },
		"what was run":          func(s *statement.Statement) { s.Spec = nil },
		"know its format":       func(s *statement.Statement) { s.Kind += "0" },
	} {
		s := acceptance()
		forge(s)
		if _, err := Verify(issue(newIssuer(), s)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("want %q, got %v", want, err)
		}
	}
}

// finished makes one of a statement's workers a lost one, whose run another has finished.
func finished(s *statement.Statement, i int) *statement.Statement {
	spec := &pb.Spec{Program: []byte("ocean"), Input: content.Of([]byte("seed=1")), Steps: 10}
	c, prefix, finish := &s.Commitments[i], &pb.Prefix{Outline: make([]byte, sha256.Size)}, &pb.Commitment{Root: s.Root}
	lost, lostKey, _ := ed25519.GenerateKey(nil)
	finisher, finishersKey, _ := ed25519.GenerateKey(nil)
	trace.SignPrefix(lostKey, &pb.Task{Attempt: c.Attempt, Spec: spec}, prefix)
	trace.SignCommitment(finishersKey, &pb.Task{Attempt: 9, Spec: spec, Finish: &pb.Finish{Prefix: prefix.Outline}}, finish)
	c.Key, c.Signature, c.Finish = []byte(lost), prefix.Signature, &statement.Finish{
		Prefix: trace.Prefix(prefix.Outline).Digest(),
		Signer: statement.Signer{Owner: "referee", Worker: "node-1", Attempt: 9, Key: []byte(finisher), Signature: finish.Signature},
	}
	return s
}

func TestAFinishedRunCountsOnlyWithBothSignaturesAndBesideAWholeRun(t *testing.T) {
	s := finished(acceptance(), 0)
	s.Interchangeable = []string{"south"}
	if r, err := Verify(issue(newIssuer(), s)); err != nil || r.Entries[0].Commitments[0].Finish.Worker != "node-1" || r.Entries[0].Interchangeable[0] != "south" {
		t.Fatalf("%v: %v", r, err)
	}
	for want, forge := range map[string]func(c *statement.Commitment){
		"north/w did not sign":        func(c *statement.Commitment) { c.Signature[0]++ },
		"did not sign this":           func(c *statement.Commitment) { c.Finish.Signature[0]++ },
		"did not sign this root":      func(c *statement.Commitment) { c.Finish.Prefix[0]++ },
		"did not sign this root for":  func(c *statement.Commitment) { c.Trusted = true },
		"did not sign":                func(c *statement.Commitment) { c.Finish = nil },
		"referee/node-1 did not sign": func(c *statement.Commitment) { c.Signer, c.Finish = c.Finish.Signer, nil },
		"for the whole run":           func(*statement.Commitment) { finished(s, 1) },
	} {
		s = finished(acceptance(), 0)
		forge(&s.Commitments[0])
		if _, err := Verify(issue(newIssuer(), s)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("want %q, got %v", want, err)
		}
	}
}

func TestCertificatesMustBeThoseOfTheSigners(t *testing.T) {
	honest, s := newIssuer(), acceptance()
	partOf := func(text []byte) *part {
		signed, _, _ := bytes.Cut(text, []byte(signatureLine))
		p, _ := decode(signed)
		return p
	}
	foreign := partOf(issue(newIssuer(), s))
	must(Verify(partOf(issue(honest, s)).encode(honest.signer.key))) // so only the swap can fail a case
	north, south := ed25519.PublicKey(s.Commitments[0].Key), ed25519.PublicKey(s.Commitments[1].Key)
	for name, swap := range map[string]func(certificates [][]byte){
		"one worker's twice":      func(c [][]byte) { c[2] = c[3] },
		"another key":             func(c [][]byte) { c[2] = must(honest.ca.CertifyWorker("north", "w", south)) },
		"another owner":           func(c [][]byte) { c[2] = must(honest.ca.CertifyWorker("east", "w", north)) },
		"another name":            func(c [][]byte) { c[2] = must(honest.ca.CertifyWorker("north", "x", north)) },
		"another CA's worker":     func(c [][]byte) { c[2] = foreign.certificates[2] },
		"another cluster's whole": func(c [][]byte) { copy(c, foreign.certificates) },
	} {
		f := partOf(issue(honest, s))
		swap(f.certificates)
		if _, err := Verify(f.encode(honest.signer.key)); err == nil {
			t.Errorf("%s passed", name)
		}
	}

	// A worker has a certificate from the same CA, for a key of the same type.
	public, key, _ := ed25519.GenerateKey(nil)
	verifier, _, _ := verifierOf(honest.ca.Pin(), public)
	worker := &Issuer{honest.ca, signer{verifier, key}, must(honest.ca.CertifyWorker("north", "w", public))}
	if _, err := Verify(issue(worker, s)); err == nil {
		t.Error("a worker signed a checkpoint")
	}
}

func TestNoJobCanBeLeftOutOfABatchsReceipt(t *testing.T) {
	cluster := newIssuer()
	part := func(i *Issuer, batch string, job uint32) string {
		return string(issuePart(i, acceptance(), Cover{Batch: batch, Jobs: 3, First: job, Next: job + 1, Issued: fmt.Sprint(9 - job%2)}))
	}
	a, b, c := part(cluster, "mon", 0), part(cluster, "mon", 1), part(cluster, "mon", 2)
	if r := must(Verify([]byte(a + b + c))); len(r.Entries) != 3 || r.Issued != "8" {
		t.Errorf("it has %d statements, and was issued at %s", len(r.Entries), r.Issued)
	}
	for name, text := range map[string]string{
		"without its first part": b + c, "without its second": a + c, "without its last": a + b, "with a part twice": a + a + c,
		"with a smaller batch claimed": strings.ReplaceAll(a+b, `"jobs": 3`, `"jobs": 2`),
		"with one job claimed":         strings.Replace(a, `"first"`, `"oneJob": true, "first"`, 1),
		"with another batch's part":    a + part(cluster, "tue", 1) + c,
		"with another cluster's part":  a + part(newIssuer(), "mon", 1) + c,
		"after a job's receipt":        string(issuePart(cluster, acceptance(), Cover{Batch: "mon", Jobs: 3, OneJob: true, Next: 1})) + b,
	} {
		if _, err := Verify([]byte(text)); err == nil {
			t.Errorf("it passed %s", name)
		}
	}
}

func TestTheClusterCannotListAnOutputFileThatTheWorkersDidNotSign(t *testing.T) {
	_, path, _, folder := writeOutput(t)
	list := func(contents string) error {
		listing := Listing{}.With("out/series", content.Of([]byte(contents)).Sha256)
		folder.Files = map[string]Listing{fmt.Sprintf("%x", folder.Entries[0].Subject[0].Digest.DirHash): listing}
		must(0, os.WriteFile(path, []byte(contents), 0o666))
		return check(folder, path)
	}
	if must(0, list(output)); list("something else") == nil {
		t.Error("it could")
	}
}

func TestEveryJobMustHaveRunOneOfTheReviewersPrograms(t *testing.T) {
	r, dir := &Receipt{Cover: Cover{Executables: map[string]Listing{}}}, t.TempDir()
	var paths []string
	for _, name := range []string{"one", "two"} {
		paths = append(paths, filepath.Join(dir, name))
		must(0, os.WriteFile(filepath.Join(dir, name), []byte(name), 0o666))
		r.Entries = append(r.Entries, Entry{Statement: statement.OfResult("mon", name, &pb.Spec{Program: []byte(name)}, &pb.Result{})})
		r.Executables[fmt.Sprintf("%x", name)] = Listing{fmt.Sprintf("%x  model", sha256.Sum256([]byte(name)))}
	}
	must(r.CheckPrograms(paths))
	if _, err := r.CheckPrograms(paths[:1]); err == nil || !strings.Contains(err.Error(), "two ran another program") {
		t.Error(err)
	}
}

// A lab can add an honest module, and beside it a native build that computes what it likes.
func TestEveryBuildThatASignerRanMustBeAmongTheReviewersPrograms(t *testing.T) {
	s := acceptance()
	r, paths := &Receipt{Cover: Cover{Executables: map[string]Listing{}}, Entries: []Entry{{Statement: s}}}, map[string]string{}
	for _, build := range []string{"native", "wasm"} {
		key := fmt.Sprintf("%x", s.Spec.Program)
		paths[build], r.Executables[key] = filepath.Join(t.TempDir(), build), r.Executables[key].With(build, content.Of([]byte(build)).Sha256)
		must(0, os.WriteFile(paths[build], []byte(build), 0o666))
	}
	for ran, want := range map[[2]string]bool{{"wasm", "wasm"}: true, {"wasm", "native"}: false, {"native", "native"}: false} {
		s.Commitments[0].Platform, s.Commitments[1].Platform = ran[0], ran[1]
		if _, err := r.CheckPrograms([]string{paths["wasm"]}); (err == nil) != want {
			t.Errorf("the workers ran %s, and the module gets %v", ran, err)
		}
		must(r.CheckPrograms([]string{paths[ran[0]], paths[ran[1]]}))
	}
}

// Anyone can make a CA, so a stranger can sign any cover at all.
func FuzzVerify(f *testing.F) {
	issuer := newIssuer()
	listing := Listing{}.With("a", make([]byte, sha256.Size))
	seed, _, _ := bytes.Cut(issuePart(issuer, acceptance(), Cover{Jobs: 1, Next: 1, Files: map[string]Listing{"6f6365616e": listing}}), []byte(signatureLine))
	f.Add(seed)
	dir := f.TempDir()
	file := filepath.Join(dir, "a")
	must(0, os.WriteFile(file, []byte(output), 0o666))
	f.Fuzz(func(_ *testing.T, signed []byte) {
		if r, err := Verify(fmt.Appendf(nil, "%s%s%x\n", signed, signatureLine, ed25519.Sign(issuer.signer.key, signed))); err == nil {
			r.Objection()
			r.CheckPrograms([]string{file})
			r.CheckInputs([]string{file})
			r.CheckOutput(file)
			r.CheckOutput(dir)
		}
	})
}

func TestAnInputThatTheReceiptDoesNotListCountsAsUnchecked(t *testing.T) {
	s := acceptance()
	s.Spec.Files = []statement.Mount{{Root: []byte("dropped")}}
	if names := (&Receipt{Entries: []Entry{{Statement: s}}}).Unchecked(nil); len(names) != 2 {
		t.Errorf("a job with a standard input and a dropped pack has only %q", names)
	}
}

func TestAJobCannotPassItsOutputOffAsTheFolderOfAllOutputs(t *testing.T) {
	r, dir := &Receipt{Cover: Cover{Files: map[string]Listing{}}}, filepath.Join(t.TempDir(), "outputs")
	for _, job := range [][3]string{{"outputs", "a/sst", "forged"}, {"a", "sst", "true"}} {
		line := fmt.Sprintf("%x  %s", sha256.Sum256([]byte(job[2])), job[1])
		listing := sha256.Sum256([]byte(line + "\n"))
		result := &pb.Result{Outcome: pb.Outcome_OUTCOME_ACCEPTED, Files: &pb.Files{Sha256: listing[:]}}
		r.Entries = append(r.Entries, Entry{Statement: statement.OfResult("mon", job[0], &pb.Spec{Input: content.Of(nil)}, result)})
		r.Files[fmt.Sprintf("%x", listing)] = Listing{line}
	}
	must(0, os.MkdirAll(filepath.Join(dir, "a"), 0o777))
	must(0, os.WriteFile(filepath.Join(dir, "a", "sst"), []byte("forged"), 0o666))
	for _, path := range []string{dir, filepath.Join(dir, "a", "sst")} {
		if check(r, path) == nil {
			t.Errorf("%s passed", path)
		}
	}
}

func TestAnInputThatALaterOneHidesWasNotGiven(t *testing.T) {
	for _, c := range []struct{ first, name, later string }{{"wind", ".", "wind/gale"}, {"wind/gale", ".", "wind"}, {"wind", "wind", ""}} {
		local, digest := filepath.Join(t.TempDir(), "input"), sha256.Sum256([]byte("calm"))
		must(0, os.WriteFile(local, []byte("calm"), 0o666))
		s := acceptance()
		s.Spec.Files = []statement.Mount{{Name: ".", From: ".", Root: []byte{1}}, {Name: c.name, From: ".", Root: []byte{2}}}
		r := &Receipt{Entries: []Entry{{Statement: s}}, Cover: Cover{Files: map[string]Listing{"01": Listing{}.With(c.first, digest[:]), "02": {}}}}
		if c.later != "" {
			r.Files["02"] = Listing{}.With(c.later, []byte("other"))
		}
		if _, _, err := r.CheckInputs([]string{local}); err == nil {
			t.Errorf("%+v passed", c)
		}
	}
}
