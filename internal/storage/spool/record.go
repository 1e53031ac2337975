package spool

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/twinstep/twinstep/internal/protocol/chunk/folder"
)

// RecordIn reads the record of an output that is saved in a directory, if it has one.
func RecordIn(dir string) (folder.Record, error) {
	for _, name := range []string{folder.RecordName, folder.LinksName} {
		file, err := os.Open(dir + string(filepath.Separator) + name)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return nil, err
		}
		defer file.Close()
		text, err := io.ReadAll(io.LimitReader(file, folder.MaxRecordBytes+1))
		if err != nil {
			return nil, err
		} else if len(text) > folder.MaxRecordBytes {
			return nil, folder.ErrBadRecord
		}
		return folder.ParseRecord(name, text)
	}
	return nil, nil
}
