package ensemble

import (
	"maps"
	"path/filepath"
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/labs"
	"github.com/twinstep/twinstep/internal/storage/digests"
	"github.com/twinstep/twinstep/internal/storage/saved"
	"github.com/twinstep/twinstep/internal/storage/spool"
)

// readSaved is [readMemo] for a folder whose outputs are to be inputs. It adds those that other commands have saved there.
// One that has another name than its job is no member.
func readSaved(dir string) *memo {
	outputs, _ := saved.Read(dir)
	maps.DeleteFunc(outputs, func(_ string, o saved.Output) bool { return o.Job != "" })
	return readMemoWith(dir, outputs)
}

// readOrigins is [readSaved] with every output, whatever its name.
func readOrigins(dir string) *memo {
	outputs, _ := saved.Read(dir)
	return readMemoWith(dir, outputs)
}

func readMemoWith(dir string, outputs map[string]saved.Output) *memo {
	m := readMemo(dir)
	if m == nil && len(outputs) > 0 {
		m = &memo{Version: memoVersion, Batches: map[string]string{}, Folders: map[string]savedOutput{}}
	}
	for name, o := range outputs {
		ours, isMember := m.Folders[name]
		switch batch := labs.Short(o.Batch); {
		case o.Failed:
			m.Folders[name] = ours
		case o.Files == nil && ours.Batch != batch: // it is awaited, as if by an exec that was interrupted
			m.Batches[name], m.Folders[name] = batch, savedOutput{}
		case o.Files == nil || isMember && (m.Batches[name] == batch || maps.Equal(ours.Files, o.Files) || !hasFiles(filepath.Join(dir, name), o.Files)):
		default:
			m.Folders[name] = savedOutput{Cluster: o.Cluster, Batch: batch, Files: o.Files, Lab: new(labs.Of(o.Batch)), job: o.Job, cells: o.Cells}
			if m.Batches[name] == ours.Batch {
				m.Batches[name] = batch
			}
		}
	}
	return m
}

// hasFiles reports whether a folder has these files. It may have others too.
func hasFiles(dir string, files digests.Files) bool {
	for file, want := range files {
		if got, err := digests.OfFile(filepath.Join(dir, file)); err != nil || got != want {
			return false
		}
	}
	return true
}

// dateOutputs sees to it that no file which this run has saved is older than the inputs that it was made from.
func (e *execution) dateOutputs() {
	sideBySide(maps.Keys(e.memo.Folders), func(name string) {
		if o := e.memo.Folders[name]; e.announced[o.Batch] && e.memo.Night.Began != 0 {
			spool.DateAfter(filepath.Join(e.dir, name), slices.Collect(maps.Keys(o.Files)), time.Unix(0, e.memo.Night.Began))
		}
	})
}
