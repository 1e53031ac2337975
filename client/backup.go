package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	mathrand "math/rand/v2"
	"os"
	"path/filepath"

	"connectrpc.com/connect"

	"github.com/twinstep/twinstep/internal/protocol/format"
	"github.com/twinstep/twinstep/internal/storage/backup"
	"github.com/twinstep/twinstep/internal/storage/durable"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A backup may be of any size, so only pings end a try.
const backupBytes = 1 << 40

// A Manifest describes a backup.
type Manifest = backup.Manifest

// A PoorerBackupError means that a backup may lack something that an earlier one holds.
// It was saved under a new name, and replaced nothing.
type PoorerBackupError struct {
	Reason  string
	SavedAs string
}

func (e *PoorerBackupError) Error() string {
	return fmt.Sprintf("%s, so it has replaced nothing, and was saved as %s", e.Reason, e.SavedAs)
}

// Backup saves the ledger, with every write confirmed before the call, and every
// blob that it names. It needs an operator's token. The file gets its name, and
// replaces an earlier one, only once it is synced, and has been read back and checked.
// If it lacks a blob or the outputs of a batch, or the earlier one has outcomes or commands that it lacks,
// or is another cluster's, the error is a [*PoorerBackupError].
//
// A link is followed. Anything else at path that is not a regular file is [ErrInvalid].
func (c *Client) Backup(ctx context.Context, path string) (Manifest, error) {
	path, err := backupTarget(path)
	if err != nil {
		return Manifest{}, err
	}
	// If a node fails, the next try takes a later image of the ledger. Drops wait for a backup that has an id,
	// so that image has all that the first had. This count shows a drop that came too early or waited in vain.
	dropped := 0
	for b, err := range c.Batches(ctx) {
		if err != nil {
			return Manifest{}, err
		} else if b.DroppedMs != 0 {
			dropped++
		}
	}
	earlier, _ := describeBackup(path) // it is read again before it is replaced
	request := &pb.BackupRequest{Id: mathrand.Uint64() | 1, EarlierCommands: earlier.Commands, EarlierStatements: earlier.Statements}
	manifest, err := call(ctx, c, shape{write: true, bytes: backupBytes}, func(ctx context.Context, n *node) (Manifest, error) {
		manifest, err := n.saveBackup(ctx, request, path, dropped)
		return manifest, ownFault(err)
	})
	// If nothing was saved, drops go on waiting for a while, so that the file of another backup still has their blobs.
	// But this program can never save that of an unknown layout, and a script that repeats it would hold up drops for ever.
	if _, poorer := errors.AsType[*PoorerBackupError](err); err == nil || poorer || errors.Is(err, format.ErrOtherVersion) {
		_, _ = write(ctx, c, (*node).EndBackup, &pb.EndBackupRequest{Id: request.Id}) // or else they wait for that while
	}
	return manifest, err
}

// backupTarget follows links, even to a file that is yet to be made. A rename would replace the link itself.
func backupTarget(path string) (string, error) {
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		return "", &failure{ErrInvalid, path + " is not a regular file: save the backup in one, and copy it from there"}
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return "", err // such as a loop of links
	}
	for {
		// Nothing is cleaned before its links are followed, since that would change the meaning of "..".
		dir, name := filepath.Split(path)
		dir, err := filepath.EvalSymlinks(cmp.Or(dir, "."))
		if err != nil {
			return "", err
		}
		target, err := os.Readlink(filepath.Join(dir, name))
		if err != nil {
			return filepath.Join(dir, name), nil
		}
		if path = target; !filepath.IsAbs(target) {
			path = dir + string(filepath.Separator) + target
		}
	}
}

func (n *node) saveBackup(ctx context.Context, request *pb.BackupRequest, path string, droppedAtStart int) (Manifest, error) {
	partial, err := os.CreateTemp(filepath.Dir(path), ".partial-")
	if err != nil {
		return Manifest{}, err
	}
	defer os.Remove(partial.Name())
	defer partial.Close()
	if err := n.streamBackup(ctx, request, partial); err != nil {
		return Manifest{}, err
	}
	if _, err := partial.Seek(0, io.SeekStart); err != nil {
		return Manifest{}, err
	}
	manifest, err := backup.Check(partial)
	if errors.Is(err, format.ErrOtherVersion) {
		return Manifest{}, &failure{err, err.Error()}
	} else if err == nil {
		err = errors.Join(partial.Sync(), partial.Close())
	}
	if err != nil {
		return Manifest{}, err
	}
	if reason := poorerThan(path, manifest, droppedAtStart); reason != "" {
		path = fmt.Sprintf("%s.incomplete-%s-%.4s", path, manifest.Taken.Format("20060102T150405Z"), rand.Text())
		poorer := &PoorerBackupError{reason, path}
		err = &failure{poorer, poorer.Error()}
	}
	if err := os.Rename(partial.Name(), path); err != nil {
		return Manifest{}, err
	}
	_ = durable.SyncDir(filepath.Dir(path)) // not every file system can
	return manifest, err
}

// poorerThan returns why a new backup must not replace the file at path, or "".
func poorerThan(path string, m Manifest, droppedAtStart int) string {
	if m.LostBlobs > 0 {
		return fmt.Sprintf("the backup is incomplete: no node has %d of its %d blobs", m.LostBlobs, m.LostBlobs+m.Blobs)
	}
	if m.DroppedBatches > droppedAtStart {
		return "the backup is incomplete: it lacks the outputs of a batch that was dropped after the backup was asked for"
	}
	switch earlier, err := describeBackup(path); {
	case errors.Is(err, fs.ErrNotExist), errors.Is(err, backup.ErrDamaged):
	case errors.Is(err, format.ErrOtherVersion), err == nil && (earlier.CA != m.CA || !supersedes(m.Format, earlier.Format)):
		return fmt.Sprintf("the backup holds nothing of %s, which is from another cluster or another version of twinstep", path)
	case err != nil:
		return fmt.Sprintf("the backup may lack something of the earlier file, which cannot be read (%v)", err)
	case earlier.Statements > m.Statements:
		// A cluster that has lost its disks starts afresh, and its next backup is of nothing.
		return fmt.Sprintf("the backup has fewer outcomes than %s (%d against %d), as if the cluster had lost data", path, m.Statements, earlier.Statements)
	case earlier.History == m.History && earlier.Commands > m.Commands:
		return fmt.Sprintf("the backup has fewer commands than %s (%d against %d), so that is the later one, or the cluster has lost data", path, m.Commands, earlier.Commands)
	case !m.Follows(earlier):
		return fmt.Sprintf("the cluster has been restored from another backup than %s, or has lost data, and may lack outcomes or commands that only that file has", path)
	}
	return ""
}

// describeBackup takes anything but a regular file for a missing one.
func describeBackup(path string) (Manifest, error) {
	if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() {
		return Manifest{}, cmp.Or(err, fs.ErrNotExist)
	}
	file, err := os.Open(path)
	if err != nil {
		return Manifest{}, err
	}
	defer file.Close()
	return backup.Describe(file)
}

func (n *node) streamBackup(ctx context.Context, request *pb.BackupRequest, w io.Writer) error {
	stream, err := n.Backup(ctx, request)
	if err != nil {
		return err
	}
	defer stream.Close()
	for stream.Receive() {
		if _, err := w.Write(stream.Msg().Data); err != nil {
			return err
		}
	}
	if connect.CodeOf(stream.Err()) == connect.CodeDataLoss {
		return nil // the manifest says how much
	}
	return stream.Err()
}

// supersedes reports whether a cluster of one data format can hold all that it held in another.
func supersedes(later, earlier string) bool {
	_, err := format.Data.Read("it", earlier)
	return later == earlier || later == format.Data.Version && err == nil
}
