package evidence

import (
	"bufio"
	"encoding/base64"
	"fmt"
	"io"
	"slices"
)

// Blocks look like PEM. They are read and written a line at a time, which
// encoding/pem cannot do, because a state may take gigabytes.

const (
	bytesPerLine     = 48
	linesAtOnce      = 1024
	maxPreambleLines = 32
)

func beginLine(label string) string { return "-----BEGIN " + label + "-----\n" }
func endLine(label string) string   { return "-----END " + label + "-----\n" }

// writeBlock returns the errors of data. It leaves those of w for w.Flush to return.
func writeBlock(w *bufio.Writer, label string, data io.Reader) error {
	w.WriteString(beginLine(label))
	var line []byte
	for lines := make([]byte, linesAtOnce*bytesPerLine); ; {
		n, err := io.ReadFull(data, lines)
		for part := range slices.Chunk(lines[:n], bytesPerLine) {
			line = append(base64.StdEncoding.AppendEncode(line[:0], part), '\n')
			w.Write(line)
		}
		switch err {
		case nil:
		case io.EOF, io.ErrUnexpectedEOF:
			w.WriteString(endLine(label))
			return nil
		default:
			return err
		}
	}
}

// readBlock skips to the next block with this label, and decodes it into w.
func readBlock(r *bufio.Reader, label string, maxBytes uint64, w io.Writer) error {
	begin, end := beginLine(label), endLine(label)
	for skipped := 0; ; skipped++ {
		line, err := r.ReadSlice('\n')
		if err != nil || skipped > maxPreambleLines {
			return fmt.Errorf("the %s block is missing", label)
		}
		if string(line) == begin {
			break
		}
	}
	for data := []byte(nil); ; maxBytes -= uint64(len(data)) {
		line, err := r.ReadSlice('\n')
		if err != nil {
			return fmt.Errorf("the %s block is cut short: %w", label, err)
		}
		if string(line) == end {
			return nil
		}
		if data, err = base64.StdEncoding.AppendDecode(data[:0], line); err != nil || uint64(len(data)) > maxBytes {
			return fmt.Errorf("the %s block is damaged", label)
		}
		if _, err := w.Write(data); err != nil {
			return err
		}
	}
}
