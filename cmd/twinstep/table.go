package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"iter"
	"os"
	"strings"
	"unicode/utf16"
	"unicode/utf8"
)

// A view shows one kind of record, to scripts and to people.
type view[T any] struct {
	json    func(T) any
	headers []string
	cells   func(T) []any
	none    string // what people are told when there are no records
}

// print shows records as --json asks: a line each, or a table.
func (v view[T]) print(a *app, records iter.Seq2[T, error]) error {
	t := table{headers: v.headers}
	for record, err := range records {
		switch {
		case err != nil:
			return err
		case a.json:
			if err := writeJSON(a.out, v.json(record)); err != nil {
				return err
			}
		default:
			t.add(v.cells(record)...)
		}
	}
	if !a.json && len(t.rows) == 0 {
		note("%s", v.none)
	}
	t.write(a.out, "")
	return nil
}

// these yields records that are already at hand.
func these[T any](records ...T) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		for _, record := range records {
			if !yield(record, nil) {
				return
			}
		}
	}
}

// writeJSON writes one line. It also escapes the control characters that JSON
// allows bare, since the line may well end up on a terminal.
func writeJSON(w io.Writer, value any) error {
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

// A table aligns columns for standard output. text/tabwriter would count the
// bytes of a colour as width.
type table struct {
	headers []string
	rows    [][]cell
}

type cell struct {
	text   string
	colour colour
	right  bool
}

// wordColours is the colour of a state, an outcome or a verdict, wherever it appears.
var wordColours = map[string]colour{
	"accepted": green, "active": green, "done": green, "follower": green, "leader": green,
	"benched": yellow, "drained": yellow, "drift": yellow, "incomplete": yellow, "recovering": yellow,
	"stopped": yellow, "suspect": yellow, "timed-out": yellow, "unresolved": yellow,
	"bad-proof": red, "both-wrong": red, "convicted": red, "failed": red, "quarantined": red,
	"suspended": red, "unreachable": red, "wrong-step": red,
	"alarm": red, "revoked": red, "probation": yellow, "expired": faint,
	"cancelled": faint, "offline": faint,
}

func coloured(word string) cell { return cell{text: word, colour: wordColours[word]} }

// add appends a row. Numbers go to the right of their column.
func (t *table) add(values ...any) {
	row := make([]cell, len(values))
	for i, value := range values {
		switch v := value.(type) {
		case cell:
			row[i] = v
		case int, int32, uint32, uint64:
			row[i] = cell{text: fmt.Sprint(v), right: true}
		default:
			row[i] = cell{text: fmt.Sprint(v)}
		}
		row[i].text = printable(row[i].text)
	}
	t.rows = append(t.rows, row)
}

// write prints the table, without the columns that are empty throughout.
func (t *table) write(w io.Writer, indent string) {
	if len(t.rows) == 0 {
		return
	}
	headers, widths := make([]cell, len(t.headers)), make([]int, len(t.headers))
	for i, header := range t.headers {
		headers[i] = cell{text: header, colour: bold}
		for _, row := range t.rows {
			if row[i].text != "" {
				widths[i] = max(widths[i], len(header), utf8.RuneCountInString(row[i].text))
				headers[i].right = headers[i].right || row[i].right
			}
		}
	}
	for _, row := range append([][]cell{headers}, t.rows...) {
		line := indent
		for i, c := range row {
			if widths[i] == 0 {
				continue
			}
			text, gap := paint(os.Stdout, c.colour, c.text), strings.Repeat(" ", widths[i]-utf8.RuneCountInString(c.text))
			if c.right {
				line += gap + text + "  "
			} else {
				line += text + gap + "  "
			}
		}
		fmt.Fprintln(w, strings.TrimRight(line, " "))
	}
}
