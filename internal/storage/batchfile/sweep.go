package batchfile

import (
	"errors"
	"fmt"
	"iter"
	"maps"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
)

// lazily compiles a pattern only when it is used, since every command would pay at its start.
func lazily(pattern string) func() *regexp.Regexp {
	return sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(pattern) })
}

// Every name is of these characters, whether a pattern or a heading gives it.
const (
	ofAName    = `\pL\pN_-`
	identifier = `[` + ofAName + `]+`
)

var (
	// As in a shell, braces are special only around a list or a range, which leaves alone those of an input in JSON.
	// The groups are: what a pattern holds, a name in doubled braces, a name, and the width to which that is padded.
	braces = lazily(`\{([^{}\s"':]*(?:,|\.\.)[^{}\s"':]*)\}|\{(\{` + identifier + `(?::0\d)?\})\}|\{(` + identifier + `)(?::0(\d))?\}`)
	naming = lazily(`^(` + identifier + `)=([^=]*)$`)
	label  = lazily(`(\w+)["']?\s*[=:]\s*["']?$`)
	// What follows the braces may be more of a number: its rest, or another pattern.
	restOfNumber = lazily(`^(\.?\d*(?:[eEdD][-+]?\d*)?)(\{?)`)
	// Python and date(1) have such formats, and we have only the padding.
	formatted    = lazily(`(?:^|[^$])\{(` + identifier + `):[^{}\s]*\}`)
	leadingZeros = lazily(`(\{|,|\.\.)0+(\d)`)
)

// A Sweep makes a job for every combination of the values in some words, such as "seed={1..100}" and "wind={50,100}".
// The last varies fastest. "{n=1..9}" gives a pattern a name, and "{n}" or "{n:03}" then stands for its value, as it does for the
// cell in a table's column of that name. A value is only ever text: braces in it mean nothing.
type Sweep struct {
	axes  []axis
	words [][]part
	jobs  int
	// named has the values of each pattern or column that has a name.
	named map[string]part
	// sources are those of [Sweep.Sources].
	sources []part
}

// An axis is a pattern that makes jobs, or a table. It has a part of a job's name for each of its values.
type axis struct {
	pattern string // without its name
	names   []string
}

// A part of a word is plain text, unless it has values: one for each of an axis, as they are spelled there.
type part struct {
	text   string
	axis   int
	values []string
	isCell bool
}

// NewSweep reads the patterns in some words. From the word at inStep on, a pattern that is spelled like an earlier one, apart
// from leading zeros, takes the value of that one, and so makes no more jobs. With a table, which may be nil, each row is one more value.
func NewSweep(words []string, inStep int, table *Table) (*Sweep, error) {
	s := &Sweep{jobs: 1, named: map[string]part{}, words: make([][]part, len(words))}
	if table != nil {
		if err := s.addTable(table); err != nil {
			return nil, err
		}
	}
	used := map[string]bool{}
	for _, word := range words {
		if err := refuseNearMisses(word, table); err != nil {
			return nil, err
		}
		for _, at := range s.findBraces(word) {
			if at[6] >= 0 {
				used[word[at[6]:at[7]]] = true
			}
		}
	}
	for i, word := range words {
		end := 0
		for _, at := range s.findBraces(word) {
			before, p := word[end:at[0]], part{text: word[at[0]:at[1]]}
			if end = at[1]; at[2] >= 0 {
				if err := s.addPattern(&p, before, word[end:], i >= inStep, used); err != nil {
					return nil, fmt.Errorf("%s: %w", p.text, err)
				}
			}
			s.words[i] = append(s.words[i], part{text: before}, p)
		}
		s.words[i] = append(s.words[i], part{text: word[end:]})
	}
	if len(s.named) == 0 { // then awk's {print} needs no doubled braces
		return s, nil
	} else if table != nil && len(used) == 0 {
		return nil, fmt.Errorf("nothing takes a value from %s: write one of %s where it belongs", table.Path, s.listNames())
	}
	return s, s.resolveNames(table)
}

// findBraces returns the groups of [braces], for those in a word that are the sweep's.
// It leaves ${n} to the shell, and {3} to a regular expression, unless a column is called 3.
func (s *Sweep) findBraces(word string) [][]int {
	return slices.DeleteFunc(braces().FindAllStringSubmatchIndex(word, -1), func(at []int) bool {
		name, _, _ := strings.Cut(strings.Trim(word[at[0]:at[1]], "{}"), ":")
		_, known := s.named[name]
		isShells := at[4] < 0 && strings.HasSuffix(word[:at[0]], "$") && !looseList().MatchString(name) && !looseRange().MatchString(name)
		return isShells || !known && strings.Trim(name, "0123456789-") == ""
	})
}

func (s *Sweep) addTable(t *Table) error {
	names, err := t.names()
	s.axes, s.jobs = []axis{{names: names}}, len(names)
	for name, cells := range t.columns {
		s.named[name] = part{values: cells, isCell: true}
	}
	s.named["name"] = part{values: names, isCell: true}
	s.addSource("name")
	return err
}

func (s *Sweep) addSource(name string) {
	p := s.named[name]
	if p.text = "{" + name + "}"; !slices.ContainsFunc(s.sources, func(other part) bool { return other.text == p.text }) {
		s.sources = append(s.sources, p)
	}
}

// addPattern gives a part the values of its pattern. used has the names that some word refers to.
func (s *Sweep) addPattern(p *part, before, after string, inStep bool, used map[string]bool) (err error) {
	name, text := "", p.text[1:len(p.text)-1]
	// {ice=on,off} is a list whose first value is "ice=on", unless {ice} stands somewhere.
	if groups := naming().FindStringSubmatch(text); groups != nil && (used[groups[1]] || strings.Contains(text, "..")) {
		name, text = groups[1], groups[2]
	}
	if p.values, err = expand(text); err != nil {
		return err
	}
	pattern := "{" + text + "}"
	if p.axis = s.earlier(pattern); p.axis >= 0 && inStep && name == "" {
		return nil
	}
	if len(p.values) > MaxJobs/s.jobs {
		return fmt.Errorf("a batch holds at most %d jobs: split the sweep into several", MaxJobs)
	}
	p.axis, s.jobs = len(s.axes), s.jobs*len(p.values)
	s.axes = append(s.axes, axis{pattern, labelled(p.values, before, after)})
	s.sources = append(s.sources, part{text: pattern, axis: p.axis, values: p.values})
	if _, taken := s.named[name]; taken {
		return errors.New("another pattern or a column has that name")
	} else if name != "" {
		s.named[name] = *p
	}
	return nil
}

// labelled adds to each value what the text before it calls the parameter, and the rest of the number that it begins.
func labelled(values []string, before, after string) []string {
	called, rest := label().FindStringSubmatch(before), restOfNumber().FindStringSubmatch(after)
	if called == nil || rest[2] != "" { // with a pattern next, the parameter's value is not this one's alone
		return values
	} else if !strings.ContainsAny(rest[1], "0123456789") {
		rest[1] = ""
	}
	return mapped(values, func(value string) string { return called[1] + "=" + value + rest[1] })
}

func mapped(values []string, change func(string) string) []string {
	changed := make([]string, len(values))
	for i, value := range values {
		changed[i] = change(value)
	}
	return changed
}

// earlier returns the axis with which a pattern can go in step, or -1.
func (s *Sweep) earlier(pattern string) int {
	if i := slices.IndexFunc(s.axes, func(a axis) bool { return a.pattern == pattern }); i >= 0 {
		return i
	}
	unpadded := func(pattern string) string { return leadingZeros().ReplaceAllString(pattern, "$1$2") }
	return slices.IndexFunc(s.axes, func(a axis) bool { return unpadded(a.pattern) == unpadded(pattern) })
}

// resolveNames gives their values to the parts that are names. Every second part of a word is in braces.
func (s *Sweep) resolveNames(table *Table) error {
	for _, parts := range s.words {
		for _, p := range parts {
			for _, groups := range formatted().FindAllStringSubmatch(p.text, -1) {
				if _, known := s.named[groups[1]]; known && !braces().MatchString(groups[0]) {
					return fmt.Errorf("the only format for {%s} is a width with zeros in front, such as {%[1]s:03}", groups[1])
				}
			}
		}
		for i := 1; i < len(parts); i += 2 {
			groups := braces().FindStringSubmatch(parts[i].text)
			p, known := s.named[groups[3]]
			switch empty := firstWithNoValue(p.values, false); {
			case groups[2] != "":
				p = part{text: groups[2]}
			case groups[3] == "":
				continue
			case !known:
				return fmt.Errorf("%s is none of the names that a pattern or a table's first row gives, which are %s: for the braces themselves, write {%[1]s}", groups[0], s.listNames())
			case p.isCell && empty >= 0:
				return &Error{table.Path, table.lines[empty], fmt.Errorf("the cell of the column %q is empty, or holds a spreadsheet's error", groups[3])}
			case p.isCell:
				s.addSource(groups[3])
			}
			if width, _ := strconv.Atoi(groups[4]); width > 0 {
				p.values = mapped(p.values, func(value string) string {
					digits := strings.TrimPrefix(value, "-")
					return value[:len(value)-len(digits)] + strings.Repeat("0", max(0, width-len(value))) + digits
				})
			}
			parts[i] = p
		}
	}
	return nil
}

func (s *Sweep) listNames() string {
	return fmt.Sprintf("%.200s", "{"+strings.Join(slices.Sorted(maps.Keys(s.named)), "} {")+"}")
}

// IsPlain reports whether there is nothing to vary.
func (s *Sweep) IsPlain() bool { return len(s.axes) == 0 }

// Varies reports whether a word takes any value.
func (s *Sweep) Varies(word int) bool {
	return slices.ContainsFunc(s.words[word], func(p part) bool { return p.values != nil })
}

// Sources returns the patterns that make jobs, without their names, and the columns that are used, as "{column}".
func (s *Sweep) Sources() (patterns []string) {
	for _, p := range s.sources {
		patterns = append(patterns, p.text)
	}
	return patterns
}

// A Point is one job of a sweep.
type Point struct {
	Name   string
	sweep  *Sweep
	chosen []int // by axis
}

// Points yields every job.
func (s *Sweep) Points() iter.Seq[Point] {
	return func(yield func(Point) bool) {
		names := make([]string, len(s.axes))
		for job := range s.jobs {
			chosen := make([]int, len(s.axes))
			for i, a := range slices.Backward(s.axes) {
				chosen[i], job = job%len(a.names), job/len(a.names)
				names[i] = a.names[chosen[i]]
			}
			if !yield(Point{strings.Join(names, ","), s, chosen}) {
				return
			}
		}
	}
}

// Word returns one of the sweep's words, with this job's values.
func (p Point) Word(word int) string { return p.spell(word, func(cell string) string { return cell }) }

// masked stands for something of a cell's. No cell has it.
const masked = "\x01"

// Fields splits [Point.Word] at white space, but not at that in a cell.
func (p Point) Fields(word int) []string {
	var cells []string
	fields := strings.Fields(p.spell(word, func(cell string) string { cells = append(cells, cell); return masked }))
	for i := range fields {
		for len(cells) > 0 && strings.Contains(fields[i], masked) {
			fields[i], cells = strings.Replace(fields[i], masked, cells[0], 1), cells[1:]
		}
	}
	return fields
}

// File is [Point.Word] for a word that [ParseFile] will read. A "=" in a cell does not part a name from a path.
func (p Point) File(word int) string {
	flag := p.spell(word, func(cell string) string { return strings.ReplaceAll(cell, "=", masked) })
	if flag == p.Word(word) {
		return flag
	}
	f := ParseFile(flag)
	return strings.ReplaceAll(FileFlag(f.Name, f.Path), masked, "=")
}

func (p Point) spell(word int, cell func(string) string) string {
	var text strings.Builder
	for _, part := range p.sweep.words[word] {
		switch {
		case part.isCell:
			text.WriteString(cell(part.values[p.chosen[part.axis]]))
		case part.values != nil:
			text.WriteString(part.values[p.chosen[part.axis]])
		default:
			text.WriteString(part.text)
		}
	}
	return text.String()
}

// Values returns what each of [Sweep.Sources] stands for in this job.
func (p Point) Values() (values []string) {
	for _, source := range p.sweep.sources {
		values = append(values, source.values[p.chosen[source.axis]])
	}
	return values
}

// HasPattern reports whether a word has a list or a range.
func HasPattern(word string) bool {
	return strings.Contains(word, "{") && slices.ContainsFunc(new(Sweep).findBraces(word), func(at []int) bool { return at[2] >= 0 })
}

// ExpandPaths writes out the patterns in some paths, but for those of files that have such a name.
func ExpandPaths(patterns []string) (paths []string, err error) {
	for _, path := range patterns {
		if _, err := os.Lstat(path); err == nil {
			paths = append(paths, path)
			continue
		}
		s, err := NewSweep([]string{path}, 0, nil)
		if err != nil {
			return nil, err
		}
		for p := range s.Points() {
			paths = append(paths, p.Word(0))
		}
	}
	return paths, nil
}

// IsMeantIn reports whether a word that is not the sweep's has one of its names or patterns, or a range. Beside a table, any name counts.
func (s *Sweep) IsMeantIn(word string, table *Table) bool {
	isColumn := func(typed string) bool {
		name, _, _ := strings.Cut(strings.Trim(typed, "{}"), ":")
		_, known := s.named[nameOf(name)]
		return known && !strings.Contains(word, "$"+typed)
	}
	if table != nil && (HasName(word) || slices.ContainsFunc(anyBraces().FindAllString(word, -1), isColumn)) {
		return true
	}
	return slices.ContainsFunc(s.findBraces(word), func(at []int) bool {
		if at[6] >= 0 {
			_, known := s.named[word[at[6]:at[7]]]
			return known
		}
		pattern := word[at[0]:at[1]]
		_, err := expand(pattern[1 : len(pattern)-1])
		return s.earlier(pattern) >= 0 || strings.Contains(pattern, "..") && err == nil
	})
}

// HasName reports whether a word has something like {n}.
func HasName(word string) bool {
	return strings.Contains(word, "{") && slices.ContainsFunc(new(Sweep).findBraces(word), func(at []int) bool { return at[6] >= 0 })
}
