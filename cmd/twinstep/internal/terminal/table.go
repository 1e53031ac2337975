package terminal

import (
	"fmt"
	"io"
	"os"
	"strings"
	"unicode/utf8"
)

// A Table aligns columns for standard output. text/tabwriter would count the
// bytes of a colour as width.
type Table struct {
	Headers []string
	rows    [][]Cell
}

// A Cell is text with a colour, or to the right of its column.
type Cell struct {
	Text   string
	Colour Colour
	Right  bool
}

// Add appends a row. Numbers go to the right of their column.
func (t *Table) Add(values ...any) {
	row := make([]Cell, len(values))
	for i, value := range values {
		switch v := value.(type) {
		case Cell:
			row[i] = v
		case int, int32, uint32, uint64:
			row[i] = Cell{Text: fmt.Sprint(v), Right: true}
		default:
			row[i] = Cell{Text: fmt.Sprint(v)}
		}
		row[i].Text = Printable(row[i].Text)
	}
	t.rows = append(t.rows, row)
}

// Empty reports whether no row has been added.
func (t *Table) Empty() bool { return len(t.rows) == 0 }

// Write prints the table, without the columns that are empty throughout.
func (t *Table) Write(w io.Writer, indent string) {
	if len(t.rows) == 0 {
		return
	}
	headers, widths := make([]Cell, len(t.Headers)), make([]int, len(t.Headers))
	for i, header := range t.Headers {
		headers[i] = Cell{Text: header, Colour: Bold}
		for _, row := range t.rows {
			if row[i].Text != "" {
				widths[i] = max(widths[i], len(header), utf8.RuneCountInString(row[i].Text))
				headers[i].Right = headers[i].Right || row[i].Right
			}
		}
	}
	for _, row := range append([][]Cell{headers}, t.rows...) {
		line := indent
		for i, c := range row {
			if widths[i] == 0 {
				continue
			}
			text, gap := Paint(os.Stdout, c.Colour, c.Text), strings.Repeat(" ", widths[i]-utf8.RuneCountInString(c.Text))
			if c.Right {
				line += gap + text + "  "
			} else {
				line += text + gap + "  "
			}
		}
		fmt.Fprintln(w, strings.TrimRight(line, " "))
	}
}
