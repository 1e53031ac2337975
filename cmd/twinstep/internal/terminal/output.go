package terminal

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"unicode/utf16"
	"unicode/utf8"
)

// An Output is standard output, which carries only data.
type Output struct {
	*bufio.Writer // flush it on exit
	// JSON is for scripts: one object a line, in place of tables and sentences.
	JSON bool
}

// Line prints one line of data for people.
func (o *Output) Line(format string, args ...any) {
	fmt.Fprintln(o, Printable(fmt.Sprintf(format, args...)))
}

// WriteJSON writes one line. It also escapes the control characters that JSON
// allows bare, since the line may well end up on a terminal.
func WriteJSON(w io.Writer, value any) error {
	line, err := json.Marshal(value)
	if err != nil {
		return err
	}
	if bytes.ContainsFunc(line, unprintable) {
		var escaped []byte
		for _, r := range string(line) {
			if !unprintable(r) {
				escaped = utf8.AppendRune(escaped, r)
				continue
			}
			for _, unit := range utf16.AppendRune(nil, r) {
				escaped = fmt.Appendf(escaped, `\u%04x`, unit)
			}
		}
		line = escaped
	}
	_, err = w.Write(append(line, '\n'))
	return err
}
