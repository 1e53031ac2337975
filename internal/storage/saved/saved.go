// Package saved keeps, in a folder of outputs, the record of where each has come from. By that, an alarm reaches the jobs that are given one.
//
// The record has a line of JSON for each change, and the last line about a name counts.
package saved

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/storage/digests"
	"github.com/twinstep/twinstep/internal/storage/durable"
	"github.com/twinstep/twinstep/internal/storage/hostpath"
	"github.com/twinstep/twinstep/internal/storage/workspace"
)

// An Output is the folder of one job.
type Output struct {
	Name string `json:"name"`
	// Job is set if the folder has another name than its job.
	Job string `json:"job,omitzero"`
	// Cluster is the pin in hex, and Batch is a full name, with its lab.
	Cluster string `json:"cluster"`
	Batch   string `json:"batch"`
	// Files is nil while the output is being saved. The folder may then be the new one, or still an older one.
	Files digests.Files `json:"files"`
	// Cells is as in the job's result.
	Cells string `json:"cells,omitzero"`
	// Failed says that the job has ended with no output. Whatever has its name is something else.
	Failed bool `json:"failed,omitzero"`
}

// Read returns what was last saved under each name in a folder. That may have been changed or removed since.
func Read(dir string) (map[string]Output, error) {
	text, err := os.ReadFile(hostpath.Join(dir, workspace.RecordName))
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	outputs := map[string]Output{}
	for line := range bytes.Lines(text) {
		var o Output
		if json.Unmarshal(line, &o) == nil && o.Name != "" { // nothing has relied on a line that a crash has torn
			outputs[o.Name] = o
		}
	}
	return outputs, err
}

// Add puts some lines on the disk.
func Add(dir string, outputs ...Output) error {
	if len(outputs) == 0 {
		return nil
	}
	lines := linesOf(outputs)
	err := appendTo(dir, lines)
	// The folder may have been shared after its record was made. Whoever has its lock then replaces the record.
	for end := time.Now().Add(patience); errors.Is(err, fs.ErrPermission) && time.Now().Before(end); err = appendTo(dir, lines) {
		unlock, failure := workspace.Lock(dir)
		if failure == nil {
			defer unlock()
			return advised(dir, takeOver(dir, lines))
		} else if failure != workspace.ErrInUse {
			return err
		}
		time.Sleep(20 * time.Millisecond)
	}
	return advised(dir, err)
}

// patience bounds that wait, since the caller may be the one that has the lock.
const patience = 10 * time.Second

// takeOver is for the holder of the folder's lock.
func takeOver(dir string, lines []byte) error {
	if err := appendTo(dir, lines); !errors.Is(err, fs.ErrPermission) {
		return err
	} else if err := Tidy(dir); err != nil {
		return err
	}
	return appendTo(dir, lines)
}

// advised is for a record that cannot be read, or that a sticky folder protects.
func advised(dir string, err error) error {
	if errors.Is(err, fs.ErrPermission) {
		return fmt.Errorf("%w: ask the owner of %s to let you read and write it, or save in another folder", err, hostpath.Join(dir, workspace.RecordName))
	}
	return err
}

func appendTo(dir string, lines []byte) error {
	// In a sticky folder, Linux may refuse O_CREAT for another user's file.
	path := hostpath.Join(dir, workspace.RecordName)
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND|noFollow, 0)
	if errors.Is(err, fs.ErrNotExist) {
		file, err = os.OpenFile(path, os.O_WRONLY|os.O_APPEND|noFollow|os.O_CREATE, 0o666)
	}
	if err != nil {
		return err
	}
	share(file, dir)
	_, err = file.Write(lines)
	return errors.Join(err, file.Sync(), file.Close(), durable.SyncDirIfAble(dir))
}

// Tidy leaves only the lines that count. The caller must have locked the folder. A crash leaves the old record or the new.
func Tidy(dir string) error {
	outputs, err := Read(dir)
	if err != nil || len(outputs) == 0 {
		return err
	}
	if err := durable.Replace(hostpath.Join(dir, workspace.RecordName), linesOf(slices.Collect(maps.Values(outputs))), 0o666); err != nil {
		return err
	}
	return appendTo(dir, nil) // which shares the new file
}

func linesOf(outputs []Output) []byte {
	text := bytes.NewBufferString("\n") // which ends a torn line
	lines := json.NewEncoder(text)
	for _, o := range outputs {
		lines.Encode(o)
	}
	return text.Bytes()
}
