package batchfile

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
)

const good = `{"name": "a", "program": "ocean", "steps": 5, "input": "x"}` + "\n"

func TestJobsKeepTheirLinesAndFindInputsBesideTheFile(t *testing.T) {
	text := "\uFEFF" + good + "\r\n" + `{"name": "b", "program": "p", "steps": 1, "input_file": "in/b"}`
	got, err := Read(strings.NewReader(text), filepath.Join("runs", "night.jsonl"))
	want := []Job{
		{Line: 1, Name: "a", Program: "ocean", Steps: 5, Input: []byte("x")},
		{Line: 3, Name: "b", Program: "p", Steps: 1, Input: []byte{}, InputFile: filepath.Join("runs", "in", "b")},
	}
	if err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, %v; want %+v", got, err, want)
	}
}

func TestAFaultIsReportedWithItsLine(t *testing.T) {
	job := func(fields string) string { return `{"name": "b", "program": "p", ` + fields + "}" }
	for _, c := range []struct{ line, want string }{
		{`{"name": "b"`, "broken JSON"},
		{`{} {}`, "broken JSON"},
		{`[1]`, "one object"},
		{`{}`, "no name"},
		{`{"name": 7}`, "must be a string"},
		{`{"name": "b"}`, `no "program"`},
		{`{"name": "../b"}`, "unsafe"},
		{job(`"steps": 0, "input": ""`), "at least 1"},
		{job(`"steps": -3, "input": ""`), "at least 1"},
		{job(`"steps": 1.5, "input": ""`), "whole number"},
		{job(`"steps": 99999999999999999999, "input": ""`), "whole number"},
		{job(`"steps": "4", "input": ""`), "without quotes"},
		{job(`"steps": 1, "steps": 2`), "twice"},
		{job(`"steps": 1`), "needs an"},
		{job(`"steps": 1, "input": {"a": 1}`), "must be a string"},
		{job(`"steps": 1, "input": "", "input_file": "f"`), "keep one"},
		{job(`"step": 1`), `unknown field "step"`},
		{job("\"steps\": 1, \"input\": \"\xff\""), "not UTF-8"},
		{good, "already used on line 1"},
		{strings.Replace(good, `"a"`, `"A"`, 1), "only in case"},
		{strings.Repeat("x", maxLineBytes+1), "the line is over"},
	} {
		jobs, err := Read(strings.NewReader(good+c.line), "f")
		fault, ok := errors.AsType[*Error](err)
		if jobs != nil || !ok || fault.Line != 2 || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%.70s: got %v, want f:2 and %q", c.line, err, c.want)
		}
	}
}

func TestAFileWithoutJobsIsRefused(t *testing.T) {
	if _, err := Read(strings.NewReader("\n\n"), "f"); err == nil {
		t.Error("it was read")
	}
}

func TestAJobNameIsOneSafePathElementEverywhere(t *testing.T) {
	for _, name := range []string{"m00001", "wind=100,seed=7.nc", "Ålesund 2", "console", "com10", ".a", strings.Repeat("x", 200)} {
		if err := CheckJobName(name); err != nil {
			t.Error(err)
		}
	}
	for _, name := range []string{
		"", ".", "..", "../x", "/x", "a/b", `a\b`, "c:x", "a?", "a.", "a ", "a\x00", "a\n", "\x1b[2J", "\u202ea", "\xff",
		"NUL", "nul.txt", "Com1", "lpt².x", "aux .x", ".twinstep-lock", ".Twinstep-exec.json", strings.Repeat("x", 201),
	} {
		if CheckJobName(name) == nil {
			t.Errorf("%q passed", name)
		}
	}
}

func FuzzALineReadsAsPlainJSONDoes(f *testing.F) {
	f.Add(good)
	f.Add(`{ "st\u0065ps" : 12 , "input":"a\"},\\\n\ud83c\udf0a","program":"p","name":"n" }`)
	f.Fuzz(func(t *testing.T, line string) {
		job, err := parse(bytes.TrimSpace([]byte(line)))
		if err != nil {
			return
		}
		var want struct {
			Name, Program, Input string
			Steps                uint64
		}
		err = json.Unmarshal(bytes.TrimSpace([]byte(line)), &want)
		if err != nil || job.Name != want.Name || job.Program != want.Program || string(job.Input) != want.Input || job.Steps != want.Steps {
			t.Errorf("got %+v; want %+v, %v", job, want, err)
		}
	})
}

func BenchmarkReadANight(b *testing.B) {
	var night strings.Builder
	for i := range 40_000 {
		fmt.Fprintf(&night, `{"name": "m%05d", "program": "ocean", "steps": 200000, "input": "nx=16 ny=16 seed=%d wind=100"}`+"\n", i, i)
	}
	for b.Loop() {
		if _, err := Read(strings.NewReader(night.String()), "f"); err != nil {
			b.Fatal(err)
		}
	}
}

func parse(line []byte) (Job, error) {
	fields := map[string]string{}
	err := decode(line, fields)
	if err != nil {
		return Job{}, err
	}
	return jobOf(fields, "", 1)
}
