package main

import (
	"os"
	"path/filepath"
	"testing"
)

// submitLines runs a batch of the program m, whose jobs have these names and files, and saves it beside the lab's folder.
func (d *desk) submitLines(batch string, filesOf map[string]string) {
	d.t.Helper()
	var lines string
	for name, files := range filesOf {
		lines += `{"name": "` + name + `", "program": "m", "files": [` + files + "]}\n"
	}
	d.must(os.WriteFile(filepath.Join(d.dir, "..", batch+".jsonl"), []byte(lines), 0o666))
	d.sh(0, "twinstep submit ../"+batch+".jsonl --batch "+batch+" --out ../"+batch)
}

func TestAJobHasWhatItListsBeforeAnOutputThatHasRemovedIt(t *testing.T) {
	d := newDesk(t).staffed()
	d.script("run.sh", "if [ -e data ]; then cat data; rm data; else echo default; fi; echo made >forcing")
	d.sh(0, "mkdir ../common; echo common >../common/data; twinstep program add m --clean-env --file ../common -- ./run.sh")
	d.submitLines("mon", map[string]string{"text": `{"name": "data", "text": "mon\n"}`, "dir": `"common"`})
	d.submitLines("tue", map[string]string{
		"text":    `{"name": "data", "text": "tue\n"}, {"output_of": "mon/text"}`,
		"dir":     `"common", {"output_of": "mon/dir"}`,
		"coupled": `{"output_of": "mon/dir", "from": "forcing", "name": "data"}, {"output_of": "mon/text"}`,
		"none":    `{"output_of": "mon/text"}`,
	})
	for job, want := range map[string]string{"text": "tue\n", "dir": "common\n", "coupled": "made\n", "none": "default\n"} {
		d.has("../tue/"+job+"/stdout", want)
	}
}

func TestASavedFolderThatIsGivenByItsPathHasOnlyItsFiles(t *testing.T) {
	d := newDesk(t).staffed()
	d.script("run.sh", "echo *.nc *.dat; echo >mean.nc; echo >scratch.dat")
	d.sh(0, "twinstep program add m --clean-env --keep mean.nc -- ./run.sh")
	d.submitLines("mon", map[string]string{"1": ""})
	d.submitLines("tue", map[string]string{"saved": `"mon/1"`, "next": `{"output_of": "mon/1"}`})
	d.has("../tue/saved/stdout", "mean.nc *.dat\n")
	d.has("../tue/next/stdout", "mean.nc scratch.dat\n")
}
