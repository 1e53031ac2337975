package batchfile

import (
	"path/filepath"
	"reflect"
	"strings"
	"testing"
)

func readOne(fields string) ([]Job, error) {
	return Read(strings.NewReader(`{"name": "a", `+fields+` , "program": "gyre", "steps": 1}`), filepath.Join("lab", "night.jsonl"))
}

func TestAJobHasArgumentsAndFiles(t *testing.T) {
	jobs, err := readOne(`"args": ["-n", "}]"], "files" : [ "common", {"name": "data", "text": ""}, {"output_of": "mon/a", "from": "restart"}]`)
	if err != nil {
		t.Fatal(err)
	}
	want := []File{{Path: filepath.Join("lab", "common")}, {Name: "data", Text: new("")}, {OutputOf: "mon/a", From: "restart"}}
	if !reflect.DeepEqual(jobs[0].Files, want) || !reflect.DeepEqual(jobs[0].Args, []string{"-n", "}]"}) {
		t.Errorf("got %+v", jobs[0])
	}
}

func TestNothingInArgumentsOrFilesIsSilentlyDropped(t *testing.T) {
	for fields, want := range map[string]string{
		`"args": ["1", null]`: "list of strings",
		`"files": [{"name": "a", "text": "x", "name": "b", "text": "y"}]`: "twice",
		`"files": [{"path": "a", "Path": "b"}]`:                           "twice",
	} {
		if _, err := readOne(fields); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v", fields, err)
		}
	}
}

func TestMistakesInArgumentsAndFilesAreExplained(t *testing.T) {
	for fields, want := range map[string]string{
		`"args": "-n 3"`:               "list of strings",
		`"args": [3]`:                  "list of strings",
		`"files": "common"`:            "must be a list",
		`"files": ["a", {"pth": "b"}]`: "item 2",
		`"files": [""]`:                "exactly one",
		`"files": [{"path": "a", "output_of": "mon/a"}]`: "exactly one",
		`"files": [{"text": "dt=1"}]`:                    `needs a "name"`,
		`"files": [{"path": "a", "from": "b"}]`:          `"from" goes with`,
	} {
		if _, err := readOne(fields); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v", fields, err)
		}
	}
}

func TestABatchInATableMayNotHoldASpreadsheetsError(t *testing.T) {
	for cell, isRefused := range map[string]bool{"#N/A": true, "#DIV/0!": true, "NA": true, "#NV": true, "#N/D": true, "Err:502": true, "420": false} {
		_, err := Read(strings.NewReader("name,program,input_file,input\na,m,nml,\nb,m,,280\nc,m,,"+cell+"\n"), "jobs.csv")
		if (err != nil) != isRefused || isRefused && !strings.Contains(err.Error(), "jobs.csv:4") {
			t.Errorf("%q: got %v", cell, err)
		}
	}
}
