// Replay plays the recordings in a folder on this version of the ledger, for same-history.sh.
//
//	replay FOLDER        prints the name of each recording, and a digest of the store after each of its steps
//	replay FOLDER NAME   prints the steps of one, and the records that each has changed
//
// A name is that of the test, and a digest of the steps. So the same steps always have the same name.
package main

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/gob"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"maps"
	"os"
	"path/filepath"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
	"github.com/twinstep/twinstep/internal/testbed/sim"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func main() {
	if len(os.Args) < 2 {
		log.Fatal("usage: replay FOLDER [NAME]")
	}
	recordings, err := read(os.Args[1])
	if err != nil {
		log.Fatal(err)
	}
	out := bufio.NewWriter(os.Stdout)
	defer out.Flush()
	if len(os.Args) > 2 {
		fmt.Fprintln(out, play(recordings[os.Args[2]], out))
		return
	}
	names := slices.Sorted(maps.Keys(recordings))
	histories := make([]string, len(names))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i, name := range names {
		group.Go(func() error {
			histories[i] = play(recordings[name], nil)
			return nil
		})
	}
	group.Wait()
	for i, name := range names {
		fmt.Fprintln(out, name, len(recordings[name]), histories[i])
	}
}

// read returns the recordings by name.
func read(folder string) (map[string][]ledgertest.Step, error) {
	files, err := filepath.Glob(filepath.Join(folder, "*.gob"))
	if len(files) == 0 {
		return nil, errors.Join(fmt.Errorf("%s has no recordings", folder), err)
	}
	named := map[string][]ledgertest.Step{}
	for _, path := range files {
		data, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		byID := map[uint64][]ledgertest.Step{}
		for decoder := gob.NewDecoder(bytes.NewReader(data)); ; {
			var step ledgertest.Step
			if err := decoder.Decode(&step); errors.Is(err, io.EOF) {
				break
			} else if err != nil {
				return nil, fmt.Errorf("%s: %w", path, err)
			}
			byID[step.Recording] = append(byID[step.Recording], step)
		}
		for _, steps := range byID {
			named[nameOf(steps)] = steps
		}
	}
	return named, nil
}

func nameOf(steps []ledgertest.Step) string {
	sum := sha256.New()
	for _, s := range steps {
		fmt.Fprint(sum, s.Set, slices.Sorted(slices.Values(s.Deleted)), s.UpgradeFrom, s.Term, s.NowMs, len(s.Proposal))
		sum.Write(s.Seed[:])
		sum.Write(s.Proposal)
	}
	return fmt.Sprintf("%s-%.8x", steps[0].Test, sum.Sum(nil))
}

// play returns the history that comes of some steps. It tells of each, unless story is nil.
func play(steps []ledgertest.Step, story io.Writer) (result string) {
	var history ledgertest.History
	defer func() {
		if cause := recover(); cause != nil { // some tests damage a record, to see the node stop
			result = fmt.Sprintf("%v, and then a panic: %q", history, cause)
		}
	}()
	store := new(sim.Store)
	l := ledger.Load(store)
	for i, step := range steps {
		for key, value := range step.Set {
			store.Set([]byte(key), value)
		}
		for _, key := range step.Deleted {
			store.Delete([]byte(key))
		}
		proposal := &ledgerpb.Proposal{}
		if err := proto.Unmarshal(step.Proposal, proposal); err != nil {
			log.Fatal(err)
		}
		if story != nil {
			fmt.Fprintf(story, "step %d: %s\n", i, asJSON(proposal, ""))
		}
		w := &watched{Writer: store, before: ledgertest.Store{}}
		var changes ledger.Changes
		if step.UpgradeFrom != nil {
			ledger.Upgrade(*step.UpgradeFrom, func(change func(ledger.Writer)) error { change(w); return nil })
			l = ledger.Load(store)
		} else {
			if len(step.Set)+len(step.Deleted) > 0 {
				l = ledger.Load(store)
			}
			changes = l.Apply(w, ledger.Entry{Term: step.Term, NowMs: step.NowMs, Seed: step.Seed, Proposal: proposal})
		}
		changed := w.changed()
		if history.Add(changed, changes); story != nil {
			tell(story, changed, changes)
		}
	}
	return history.String()
}

// A watched store knows which of its keys have another value than at first. Two ledgers whose steps all
// change the same have the same store after each, in whatever order and however often they write.
type watched struct {
	ledger.Writer
	before ledgertest.Store // as marked returns them
}

// marked returns a key's value after a plus sign, or nothing if it has none. Some values are empty.
func (w *watched) marked(key []byte) []byte {
	if value, ok := w.Get(key); ok {
		return append([]byte("+"), value...)
	}
	return nil
}

func (w *watched) touch(key []byte) {
	if _, touched := w.before[string(key)]; !touched {
		w.before[string(key)] = w.marked(key)
	}
}

func (w *watched) Set(key, value []byte) {
	w.touch(key)
	w.Writer.Set(key, value)
}

func (w *watched) Delete(key []byte) {
	w.touch(key)
	w.Writer.Delete(key)
}

func (w *watched) DeleteRange(from, to []byte) {
	for key := range w.Scan(from, to) {
		w.touch(key)
	}
	w.Writer.DeleteRange(from, to)
}

func (w *watched) changed() ledgertest.Store {
	changed := ledgertest.Store{}
	for key, was := range w.before {
		if is := w.marked([]byte(key)); !bytes.Equal(is, was) {
			changed[key] = is
		}
	}
	return changed
}

// records has the tables that are worth showing field by field, by the first byte of their keys.
var records = map[byte]proto.Message{
	'#': &ledgerpb.Counters{}, 'b': &ledgerpb.Batch{}, 'j': &ledgerpb.Job{}, 'w': &ledgerpb.Worker{},
	'p': &ledgerpb.Owner{}, 'g': &ledgerpb.Party{}, 'v': &pb.Verdict{},
}

func tell(story io.Writer, changed ledgertest.Store, changes ledger.Changes) {
	for _, key := range slices.Sorted(maps.Keys(changed)) {
		value, kept := bytes.CutPrefix(changed[key], []byte("+"))
		text := fmt.Sprintf("%x", value)
		if record := proto.Clone(records[key[0]]); !kept {
			text = "deleted"
		} else if record != nil && proto.Unmarshal(value, record) == nil {
			text = fmt.Sprintf("%s %.4x", asJSON(record, "  "), sha256.Sum256(value))
		}
		fmt.Fprintf(story, "record %c %x: %s\n", key[0], key[1:], text)
	}
	for _, job := range changes.Jobs {
		fmt.Fprintln(story, "touched job", ledger.IDOf(job))
	}
	fmt.Fprintln(story, "touched workers", changes.Workers)
	for _, blob := range changes.Blobs {
		fmt.Fprintf(story, "touched blob %x: named %t, evidence %t\n", blob.Sha256, blob.Named, blob.Evidence)
	}
}

// asJSON gives the same text in every build, which protojson alone does not.
func asJSON(m proto.Message, indent string) string {
	var text bytes.Buffer
	if data, _ := protojson.Marshal(m); indent == "" {
		json.Compact(&text, data)
	} else {
		json.Indent(&text, data, "", indent)
	}
	return text.String()
}
