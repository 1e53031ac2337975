package batchfile

import (
	"errors"
	"fmt"
	"iter"
	"math/big"
	"os"
	"regexp"
	"slices"
	"strings"
)

// These are compiled only when used, since every command would pay at its start.
const (
	// As in a shell, braces are special only around a list or a range. That
	// leaves alone those of an input in JSON.
	axisPattern  = `\{[^{}\s"':]*(,|\.\.)[^{}\s"':]*\}`
	labelPattern = `(\w+)["']?\s*[=:]\s*["']?$`
	// What follows the braces may be more of a number: its rest, or another pattern.
	restPattern   = `^(\.?\d*(?:[eEdD][-+]?\d*)?)(\{?)`
	numberPattern = `^-?\d{1,30}(\.\d{1,30})?$`
)

// An axis is one parameter of a sweep.
type axis struct {
	label  string // what the parameter is called there, and "=", or nothing
	rest   string // of the number that each value begins
	values []string
}

// A place is where a template takes the value of an axis.
type place struct {
	before string // the template's text since the last place
	axis   int
	values []string // as they are spelled here
}

// HasPattern reports whether a template has anything to vary.
func HasPattern(template string) bool {
	return strings.Contains(template, "{") && regexp.MustCompile(axisPattern).MatchString(template)
}

// Sweep yields a name and an input for every combination of the values in a
// template such as "seed={1..100} wind={50,100}". The last varies fastest.
func Sweep(template string) (iter.Seq2[string, string], error) {
	return SweepInStep(template, len(template))
}

// SweepInStep is like [Sweep]. But from the byte at offset on, a pattern that is spelled like an
// earlier one, apart from leading zeros, takes the value of that one, and so makes no more jobs.
func SweepInStep(template string, offset int) (iter.Seq2[string, string], error) {
	var axes []axis
	var patterns []string
	var places []place
	jobs, end := 1, 0
	for _, at := range regexp.MustCompile(axisPattern).FindAllStringIndex(template, -1) {
		before, pattern := template[end:at[0]], template[at[0]:at[1]]
		end = at[1]
		values, err := expand(pattern[1 : len(pattern)-1])
		if err != nil {
			return nil, fmt.Errorf("%s: %w", pattern, err)
		}
		if i := earlier(patterns, pattern); i >= 0 && at[0] >= offset {
			places = append(places, place{before, i, values})
			continue
		}
		if len(values) > MaxJobs/jobs {
			return nil, fmt.Errorf("a batch holds at most %d jobs: split the sweep into several", MaxJobs)
		}
		a := axis{values: values}
		if label := regexp.MustCompile(labelPattern).FindStringSubmatch(before); label != nil {
			rest := regexp.MustCompile(restPattern).FindStringSubmatch(template[end:])
			if rest[2] == "" { // or else the value is not this axis's alone
				a.label = label[1] + "="
			}
			if a.label != "" && strings.ContainsAny(rest[1], "0123456789") {
				a.rest = rest[1]
			}
		}
		places = append(places, place{before, len(axes), values})
		axes, patterns, jobs = append(axes, a), append(patterns, pattern), jobs*len(values)
	}
	if len(axes) == 0 {
		return nil, errors.New("the input has nothing to vary: write a range as {1..100}, or a list as {50,100} with no spaces")
	}
	return func(yield func(name, input string) bool) {
		names, chosen, parts := make([]string, len(axes)), make([]int, len(axes)), make([]string, len(places))
		for job := range jobs {
			for i, a := range slices.Backward(axes) {
				chosen[i], job = job%len(a.values), job/len(a.values)
				names[i] = a.label + a.values[chosen[i]] + a.rest
			}
			for i, p := range places {
				parts[i] = p.before + p.values[chosen[p.axis]]
			}
			if !yield(strings.Join(names, ","), strings.Join(parts, "")+template[end:]) {
				return
			}
		}
	}, nil
}

// ExpandPaths writes out the patterns in some paths, but for those of files that have such a name.
func ExpandPaths(patterns []string) (paths []string, err error) {
	for _, path := range patterns {
		if _, err := os.Lstat(path); err == nil || !HasPattern(path) {
			paths = append(paths, path)
			continue
		}
		all, err := SweepInStep(path, 0)
		if err != nil {
			return nil, err
		}
		for _, one := range all {
			paths = append(paths, one)
		}
	}
	return paths, nil
}

// unpadded takes the leading zeros off the whole numbers of a pattern.
func unpadded(pattern string) string {
	return regexp.MustCompile(`(\{|,|\.\.)0+(\d)`).ReplaceAllString(pattern, "$1$2")
}

// Axes returns the patterns of a template that make jobs, in the order of the parts of a job's name.
func Axes(template string, offset int) (patterns []string) {
	for _, at := range regexp.MustCompile(axisPattern).FindAllStringIndex(template, -1) {
		pattern := template[at[0]:at[1]]
		if at[0] < offset || earlier(patterns, pattern) < 0 {
			patterns = append(patterns, pattern)
		}
	}
	return patterns
}

// earlier returns the place of the pattern with which another goes in step, or -1.
func earlier(patterns []string, pattern string) int {
	if i := slices.Index(patterns, pattern); i >= 0 {
		return i
	}
	return slices.IndexFunc(patterns, func(other string) bool { return unpadded(other) == unpadded(pattern) })
}

// expand returns the values of "a,b,c", "first..last" or "first..last..step".
func expand(text string) ([]string, error) {
	if !strings.Contains(text, "..") {
		values := strings.Split(text, ",")
		if slices.Contains(values, "") || len(slices.Compact(slices.Sorted(slices.Values(values)))) < len(values) {
			return nil, errors.New("a value is empty or repeated")
		}
		return values, nil
	}
	words := strings.Split(text, "..")
	if len(words) > 3 || slices.ContainsFunc(words, func(w string) bool { return !regexp.MustCompile(numberPattern).MatchString(w) }) {
		return nil, errors.New("a range is {FIRST..LAST} or {FIRST..LAST..STEP}, in decimal numbers")
	}
	// Exact fractions, because in binary 0.1 + 0.2 would overshoot 0.3.
	first, last, step, decimals := new(big.Rat), new(big.Rat), big.NewRat(1, 1), 0
	for i, word := range words {
		whole, fraction, _ := strings.Cut(word, ".")
		[]*big.Rat{first, last, step}[i].SetString(whole + "." + fraction)
		decimals = max(decimals, len(fraction))
	}
	if step.Sign() <= 0 || first.Cmp(last) > 0 {
		return nil, errors.New("a range goes upwards, by a step above 0")
	}
	padded := len(words[0]) > 1 && words[0][0] == '0' && decimals == 0
	var values []string
	for v := first; v.Cmp(last) <= 0 && len(values) <= MaxJobs; v.Add(v, step) {
		value := v.FloatString(decimals)
		if padded {
			value = strings.Repeat("0", max(0, len(words[0])-len(value))) + value
		}
		values = append(values, value)
	}
	return values, nil
}
