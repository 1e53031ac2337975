package client

import (
	"bytes"
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/twinstep/twinstep/internal/network/transfer"
	"github.com/twinstep/twinstep/internal/protocol/chunk/folder"
	"github.com/twinstep/twinstep/internal/protocol/chunk/pack"
	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/storage/spool"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A File gives an executable an input: a file, or a whole directory. It comes from
// Path if that is set, or else from OutputOf if that is, or else from Data.
type File struct {
	// Name is what the job calls it. By default a file keeps its own name, and the
	// files of a directory or of a whole output are at the top of the job's folder.
	Name string

	Path string
	Data []byte
	// Without, if set, is the path of a directory that is left out of the one at Path.
	Without string
	// OutputOf is an accepted job, as BATCH/JOB. Its output stays in the cluster.
	// BATCH/* is each job of a batch in turn, and a * in Name is then that job's name.
	// From picks one file or directory of that output. Together with Path, the two say what that is
	// a copy of, so that alarms and recalls are passed on although the output has been dropped.
	OutputOf, From string
	// Time, if set, dates an output that stays in the cluster. Its files follow that, a second apart, in the order in which they were written.
	Time time.Time
}

// A packed is some input files of a submission, and how many jobs use them.
type packed struct {
	*spool.Input
	first int // job
	uses  uint64
}

type packKey struct{ path, data, without string }

// mount returns the mount for a file of the job with this index.
func (s *submission) mount(f File, index int) (*pb.Mount, error) {
	if f.Path == "" && f.OutputOf != "" {
		from := cmp.Or(f.From, ".")
		m := &pb.Mount{Name: cmp.Or(f.Name, from), OutputOf: f.OutputOf, From: from}
		if !f.Time.IsZero() {
			m.ChangedNs = f.Time.UnixNano()
		}
		return m, nil
	}
	key := packKey{f.Path, string(f.Data), f.Without}
	p := s.packs[key]
	if p == nil {
		var err error
		if p = (&packed{first: index}); f.Path != "" {
			p.Input, err = spool.InputWithProgress(f.Path, f.Without, s.reading.add)
		} else {
			p.Input, err = spool.InputOfBytes(f.Data)
		}
		if err != nil {
			return nil, err
		}
		s.packs[key] = p
	}
	// Small files travel with each job, until that would cost more than a blob does.
	if p.uses++; !content.IsBlob(p.Content) && p.uses*p.Content.Size > 4*content.MaxInlineBytes {
		s.requestBytes -= int((p.uses - 1) * p.Content.Size)
		p.MakeBlob()
	}
	return p.Mount(f.Name), nil
}

func (p *packed) send(ctx context.Context, n *node, share *share) error {
	err := blobError(n.remote(p.Content).Deposit(ctx, int64(p.Content.Size), p.Pieces, meteredSource{p, share}))
	if _, unreadable := errors.AsType[*fs.PathError](err); unreadable {
		return &JobError{p.first, err.Error()}
	}
	if errors.Is(err, ErrDamaged) {
		return &JobError{p.first, "its input files changed while they were being submitted"}
	}
	return err
}

// saveFiles makes dir the folder of an output's files. It appears only once every file has been checked.
func (s *saver) saveFiles(ctx context.Context, r *pb.Result, dir string, makeRoom func() error) error {
	return s.stream(ctx, r.Output, func(output io.Reader) error { return unpack(output, r.Files, dir, s.draftFor(dir), makeRoom) })
}

// SaveFiles unpacks the output of an executable into dir, which must be new or empty.
// It changes nothing unless the files are those described.
func SaveFiles(output io.Reader, files *pb.Files, dir string) error {
	return unpack(output, files, dir, new(saver).draftFor(dir), func() error { return removeIfEmpty(dir) })
}

// errMisfit means that an output's bytes are those that were accepted, but do not hold the files that were. No other node would do better.
var errMisfit = &failure{ErrDamaged, pack.ErrOtherFiles.Error()}

func unpack(output io.Reader, files *pb.Files, dir, fresh string, makeRoom func() error) error {
	if err := os.MkdirAll(fresh, 0o777); err != nil {
		return err
	}
	defer os.RemoveAll(fresh)
	labels, kept := map[string]folder.Label{}, map[string]string{} // where a part has each file
	err := pack.UnpackWithLabels(output, files, labels, func(name string, contents io.Reader) (err error) {
		if p, ok := output.(*part); ok {
			kept[name], err = p.keepFile(modeOf(labels[name]), contents)
			return err
		}
		_, err = saveFile(fresh, name, modeOf(labels[name]), contents)
		return err
	})
	if err == nil || errors.Is(err, pack.ErrOtherFiles) {
		_, whole := io.Copy(io.Discard, output) // only its end says whether the blob was right
		err = cmp.Or(whole, err)
	}
	if errors.Is(err, pack.ErrOtherFiles) {
		return errMisfit
	} else if err != nil {
		return err
	}
	for name, path := range kept {
		local, err := saveFile(fresh, name, 0o666, bytes.NewReader(nil)) // which makes sure that the name is free
		if err == nil {
			err = os.Rename(path, local)
		}
		if err != nil {
			return err
		}
	}
	spool.Date(fresh, labels)
	if err := makeRoom(); err != nil {
		return err
	}
	return os.Rename(fresh, dir)
}

func modeOf(l folder.Label) fs.FileMode {
	if l.Executable {
		return 0o777
	}
	return 0o666
}

func saveFile(dir, name string, mode fs.FileMode, contents io.Reader) (path string, _ error) {
	path, err := filepath.Localize(name)
	if err != nil {
		return "", &fs.PathError{Op: "create", Path: name, Err: err}
	}
	path = filepath.Join(dir, path)
	if err := os.MkdirAll(filepath.Dir(path), 0o777); err != nil {
		return "", err
	}
	// Where names differ only in case, one file must not replace another.
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if err != nil {
		return "", err
	}
	_, err = transfer.Copy(file, contents)
	return path, errors.Join(err, file.Close())
}

// filesIn returns the files in the output of an executable.
func filesIn(output []byte, files *pb.Files) (map[string][]byte, error) {
	found := map[string][]byte{}
	return found, pack.Unpack(bytes.NewReader(output), files, func(name string, contents io.Reader) (err error) {
		found[name], err = io.ReadAll(contents)
		return err
	})
}

// Blobs returns a disk on which the cluster's blobs can be opened. Each is downloaded
// to a temporary file when it is first needed, and release deletes them all.
func (c *Client) Blobs(ctx context.Context) (disk pack.Disk, release func(), err error) {
	dir, err := os.MkdirTemp("", "twinstep-")
	if err != nil {
		return nil, nil, err
	}
	s := spool.New(dir, func(of *pb.Content) (*os.File, error) {
		path := filepath.Join(dir, hex.EncodeToString(of.Sha256))
		if err := (&saver{Client: c, drafts: dir}).save(ctx, of, path, overwrite); err != nil {
			return nil, err
		}
		return os.Open(path)
	})
	return s, func() {
		s.Close()
		os.RemoveAll(dir)
	}, nil
}
