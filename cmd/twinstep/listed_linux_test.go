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

func TestANamedPipeIsStillOneInLaterNights(t *testing.T) {
	d := newDesk(t).staffed()
	d.script("run.sh", `[ -e p ] || mkfifo p; [ -p p ] || exit 1; echo $1 >p & cat p >>restart; wait`)
	for out, keep := range map[string]string{"all": "", "kept": " --keep restart"} {
		d.sh(0, compared+out+"1"+keep+" -- ./run.sh mon")
		d.sh(0, compared+out+"2 --after "+out+"1"+keep+" -- ./run.sh tue")
		d.sh(0, compared+out+"3 --after "+out+"2"+keep+" -- ./run.sh wed")
		d.has(out+"3/job/restart", "mon\ntue\nwed\n")
	}
}

func TestASweepHasANewFileInADirectoryThatLastNightHasRemoved(t *testing.T) {
	d := newDesk(t).staffed()
	d.script("run.sh", "for f in in/deep/* in/old; do [ ! -e $f ] || cat $f; done; rm -rf in")
	const sweep = " && twinstep program add m --clean-env -- ./run.sh && twinstep sweep m '{1..1}'"
	d.sh(0, "mkdir -p in/deep && echo old >in/old && echo mon >in/deep/forcing && touch -d '1 day ago' in/deep/forcing"+sweep+" | twinstep submit - --batch mon --wait")
	d.sh(0, "echo tue >in/deep/forcing"+sweep+" --after mon | twinstep submit - --batch tue --out ../tue")
	d.has("../tue/1/stdout", "tue\n")
	d.sh(0, "twinstep sweep m '{1..1}' --after tue | twinstep submit - --batch wed --out ../wed")
	d.has("../wed/1/stdout", "")
}

func TestAScriptMayCopyASavedFolderWithItsRecord(t *testing.T) {
	d := newDesk(t).staffed()
	d.script("run.sh", "[ ! -d prev ] || cp -a prev/. .; mkdir -p empty; echo $1 >>restart")
	d.sh(0, compared+"../mon -- ./run.sh mon && "+compared+"../tue --file prev=../mon/job -- ./run.sh tue")
	d.has("../tue/job/restart", "mon\ntue\n")
}

func TestTheRemovalOfAGivenFileHidesNoFileOfALaterProgram(t *testing.T) {
	d := newDesk(t).staffed()
	d.script("run.sh", "if [ -e config ]; then cat config; rm config; else echo default; fi")
	d.sh(0, "echo sample >../sample; twinstep program add m --clean-env --file config=../sample -- ./run.sh")
	d.submitLines("mon", map[string]string{"1": `{"name": "config", "text": "given\n"}`})
	d.sh(0, "echo own >config; twinstep program add m --clean-env -- ./run.sh")
	d.submitLines("tue", map[string]string{"1": `{"output_of": "mon/1"}`})
	d.has("../tue/1/stdout", "own\n")
}
