package batchfile

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"unicode/utf8"

	"github.com/twinstep/twinstep/internal/storage/textfile"
)

// A Table is a file of CSV or TSV, with a member in each row but the first, which names the columns. Every cell is text.
type Table struct {
	Path string
	// columns has the cells by their heading, and lines the line on which each row begins.
	columns map[string][]string
	lines   []int
	// firstRow has the headings as they are in the file.
	firstRow []string
}

var (
	separators = map[string]rune{".csv": ',', ".tsv": '\t', ".tab": '\t'}
	// A heading such as "Wind (m/s)" is called Wind_m_s.
	notOfAName = lazily(`[^` + ofAName + `]+`)
	// A merged cell leaves empty ones, and a formula that has failed leaves #N/A or the like. A model would read either as zero.
	noValue  = lazily(`^(#[A-Z]/[A-Z]|#NV|Err:\d{3}|#[A-Z/0]+[!?])?$`)
	isNumber = lazily(`^` + numeral + `$`)
	// Spreadsheets write semicolons where one and a half is 1,5, and a thousand may be 1.000.
	mayBeLocalNumber = lazily(`\d,\d|^ *[-+]?(,\d+|[1-9]\d{0,2}(\.\d{3})+) *$`)
)

func nameOf(heading string) string {
	return strings.Trim(notOfAName().ReplaceAllString(heading, "_"), "_")
}

// nameOfHeading returns the name for a text that is a heading in the file, but no name itself. The table may be nil.
func (t *Table) nameOfHeading(text string) (name string, isHeading bool) {
	if t == nil || !slices.Contains(t.firstRow, text) || !notOfAName().MatchString(text) {
		return "", false
	}
	return nameOf(text), true
}

// firstWithNoValue returns the index of such a cell in a column, or -1. Among numbers, NA is R's word for that. Among words it may be the North Atlantic.
func firstWithNoValue(cells []string, mayBeEmpty bool) int {
	hasNumbers := sync.OnceValue(func() bool { return slices.ContainsFunc(cells, isNumber().MatchString) })
	return slices.IndexFunc(cells, func(cell string) bool {
		return noValue().MatchString(cell) && (cell != "" || !mayBeEmpty) || cell == "NA" && hasNumbers()
	})
}

// IsTable reports whether a file is named like one.
func IsTable(path string) bool { return separators[strings.ToLower(filepath.Ext(path))] != 0 }

// OpenTable returns nil if the path is empty.
func OpenTable(path string) (*Table, error) {
	if path == "" {
		return nil, nil
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, &Error{path, 0, errors.Unwrap(err)}
	}
	defer file.Close()
	return ReadTable(file, path)
}

// ReadTable takes commas to part the cells, or tabs if the path ends in .tsv, .tab or .txt. Semicolons or tabs do if only
// they part the first row. It leaves out empty rows and columns.
func ReadTable(r io.Reader, path string) (*Table, error) {
	const maxFirstRowBytes = 64 << 10
	text := bufio.NewReaderSize(textfile.NewReader(io.LimitReader(r, 4*maxFileBytes)), maxFirstRowBytes)
	usual := cmp.Or(separators[strings.ToLower(filepath.Ext(path))], ',')
	if strings.EqualFold(filepath.Ext(path), ".txt") { // as Excel names TSV
		usual = '\t'
	}
	start, err := text.Peek(maxFirstRowBytes)
	if err != nil && err != io.EOF {
		return nil, &Error{path, 0, err}
	}
	rows := csv.NewReader(text)
	rows.FieldsPerRecord, rows.Comma = -1, separatorOf(start, usual)
	t := &Table{Path: path, columns: map[string][]string{}}
	var headings []string
	for {
		row, err := rows.Read()
		if broken, ok := errors.AsType[*csv.ParseError](err); ok {
			return nil, &Error{path, broken.StartLine, fmt.Errorf("%w: %s", broken.Err, saveAgain)}
		} else if err == io.EOF && t.lines == nil {
			return nil, &Error{path, 0, errors.New("the table has no members: its first line names the columns, and each later one is a member")}
		} else if err == io.EOF {
			return t, nil
		} else if err != nil {
			return nil, &Error{path, 0, err}
		}
		line, _ := rows.FieldPos(0)
		switch all := strings.Join(row, " "); {
		case rows.InputOffset() > maxFileBytes:
			err = fmt.Errorf("the file is over %d MiB: split it into several", maxFileBytes>>20)
		case isEmpty(row):
		case !utf8.ValidString(all) || strings.ContainsFunc(all, func(r rune) bool { return r < ' ' && !strings.ContainsRune("\t\n\r", r) }):
			err = errors.New("the file is not text in UTF-8: " + saveAgain)
		case headings == nil:
			t.firstRow = mapped(row, strings.TrimSpace)
			headings, err = readHeadings(row)
		case hasJoinedCells(row, len(headings), string(rows.Comma)):
			err = errors.New(`a quotation mark here joins several cells into one: remove it, or write a ditto mark as """"`)
		case rows.Comma != usual && slices.ContainsFunc(row, mayBeLocalNumber().MatchString):
			err = errors.New("a number here may have a decimal comma, or a point between its thousands, which a model would misread: with decimal points, " + saveAgain)
		default:
			err = t.add(headings, row, line)
		}
		if err != nil {
			return nil, &Error{path, line, err}
		}
	}
}

// separatorOf returns the first that gives the first row of a text several cells, or else the usual one.
func separatorOf(text []byte, usual rune) rune {
	for _, separator := range []rune{usual, '\t', ';'} {
		rows := csv.NewReader(bytes.NewReader(text))
		rows.FieldsPerRecord, rows.Comma = -1, separator
		row, err := rows.Read()
		for err == nil && isEmpty(row) {
			row, err = rows.Read()
		}
		if err == nil && len(row) > 1 {
			return separator
		}
	}
	return usual
}

func isEmpty(row []string) bool { return strings.Trim(strings.Join(row, ""), " \t\r;") == "" }

// hasJoinedCells reports whether two quotation marks that are only text, such as ditto marks, have been read as one quoted cell.
// That cell then has the separators which the row or the next lines lack. Between commas, only marks that stand alone count.
func hasJoinedCells(row []string, columns int, separator string) bool {
	return slices.ContainsFunc(row, func(cell string) bool {
		edges := separator + "\n"
		standAlone := strings.TrimLeft(cell, edges) != cell && strings.TrimRight(cell, edges) != cell
		return strings.Contains(cell, separator) && (strings.Contains(cell, "\n") || len(row) < columns) && (separator == "\t" || standAlone)
	})
}

const saveAgain = "save it as CSV in UTF-8, with commas and not semicolons between the cells, or with tabs in a file named .tsv"

func readHeadings(row []string) ([]string, error) {
	switch {
	case strings.Contains(strings.Join(row, ""), "\r"):
		return nil, errors.New("the lines end in a carriage return alone, as for an old Macintosh: " + saveAgain)
	case len(row) == 1 && strings.Contains(row[0], ","):
		return nil, errors.New("commas part the cells, or this is a title: name the file .csv, and begin it with the names of the columns")
	}
	headings, seen := mapped(row, nameOf), map[string]bool{}
	for i, heading := range headings {
		if strings.EqualFold(heading, "name") {
			headings[i] = "name"
		}
		if seen[headings[i]] && heading != "" {
			return nil, fmt.Errorf("two columns are called %q", heading)
		}
		seen[headings[i]] = true
	}
	return headings, nil
}

func (t *Table) add(headings, row []string, line int) error {
	if len(t.lines) == MaxJobs {
		return fmt.Errorf("a batch holds at most %d jobs: split it into several", MaxJobs)
	}
	for i, cell := range row {
		if strings.TrimSpace(cell) != "" && (i >= len(headings) || headings[i] == "") {
			return fmt.Errorf("cell %d is in a column that the first row does not name: delete any title above the names, and put a cell that has a comma in quotes", i+1)
		}
	}
	if len(row) > len(headings) { // though the last are empty, a comma may have moved the others
		return fmt.Errorf("the row has %d cells, and the first has %d: put a cell that has a comma in quotes, or remove the separators at the end", len(row), len(headings))
	}
	row = append(row, make([]string, len(headings)-len(row))...)
	for i, heading := range headings {
		if heading != "" {
			t.columns[heading] = append(t.columns[heading], strings.Trim(row[i], " "))
		}
	}
	t.lines = append(t.lines, line)
	return nil
}

// names returns the cells of the column "name", or else the numbers of the members from 1.
func (t *Table) names() ([]string, error) {
	names, taken := t.columns["name"], jobNames{}
	for i, name := range names {
		if err := taken.add(name, t.lines[i]); err != nil {
			return nil, &Error{t.Path, t.lines[i], err}
		}
	}
	for i := len(names); i < len(t.lines); i++ {
		names = append(names, strconv.Itoa(i+1))
	}
	return names, nil
}

// jobs takes each column for a field of a batch file.
func (t *Table) jobs() ([]Job, error) {
	for heading, cells := range t.columns {
		if !slices.Contains([]string{"name", "program", "steps", "input", "input_file", "args", "files", "run_time", "leg"}, heading) {
			return nil, &Error{t.Path, 0, fmt.Errorf("unknown column %.40q: a job has name, program, steps, input or input_file, args, files and run_time. For a table of parameters, give --table to exec or sweep", heading)}
		} else if at := firstWithNoValue(cells, true); at >= 0 && heading != "name" {
			return nil, &Error{t.Path, t.lines[at], fmt.Errorf("the cell of the column %q holds a spreadsheet's error", heading)}
		}
	}
	names, err := t.names()
	jobs := make([]Job, len(names))
	for i, name := range names {
		fields := map[string]string{"name": name}
		for heading, cells := range t.columns {
			if cells[i] != "" {
				fields[heading] = cells[i]
			}
		}
		if jobs[i], err = jobOf(fields, t.Path, t.lines[i]); err != nil {
			return nil, &Error{t.Path, t.lines[i], err}
		}
	}
	return jobs, err
}
