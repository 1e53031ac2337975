package evidence

import (
	"bufio"
	"encoding/base64"
	"fmt"
	"slices"
)

// Blocks look like PEM. They are read and written a line at a time, which
// encoding/pem cannot do, because a state may take hundreds of megabytes.

const (
	bytesPerLine     = 48
	maxPreambleLines = 32
)

func beginLine(label string) string { return "-----BEGIN " + label + "-----\n" }
func endLine(label string) string   { return "-----END " + label + "-----\n" }

// writeBlock leaves any error for w.Flush to return.
func writeBlock(w *bufio.Writer, label string, data []byte) {
	w.WriteString(beginLine(label))
	var line []byte
	for chunk := range slices.Chunk(data, bytesPerLine) {
		line = append(base64.StdEncoding.AppendEncode(line[:0], chunk), '\n')
		w.Write(line)
	}
	w.WriteString(endLine(label))
}

// readBlock skips to the next block with this label, and decodes it.
func readBlock(r *bufio.Reader, label string, maxBytes uint64) (data []byte, err error) {
	begin, end := beginLine(label), endLine(label)
	for skipped := 0; ; skipped++ {
		line, err := r.ReadSlice('\n')
		if err != nil || skipped > maxPreambleLines {
			return nil, fmt.Errorf("the %s block is missing", label)
		}
		if string(line) == begin {
			break
		}
	}
	for {
		line, err := r.ReadSlice('\n')
		if err != nil {
			return nil, fmt.Errorf("the %s block is cut short: %w", label, err)
		}
		if string(line) == end {
			return data, nil
		}
		if data, err = base64.StdEncoding.AppendDecode(data, line); err != nil || uint64(len(data)) > maxBytes {
			return nil, fmt.Errorf("the %s block is damaged", label)
		}
	}
}
