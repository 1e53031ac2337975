// Segments is the rival to package whole, in its simplest form, with what measures it.
//
// A step is one whole run of an executable, which starts from the restart files that
// the last run wrote. The state is only the files. Before each run, "@FIRST@" and
// "@COUNT@" in one of them are replaced by the model steps that the run is to make.
//
//	go run ./internal/sandbox/jail/segments -steps 1200 -segments 12 -template data EXECUTABLE INPUTS OUTPUTS
//
// With -function it runs the same job as package whole does, in as many steps.
package main

import (
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"log"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/twinstep/twinstep/internal/sandbox/jail"
	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
	"github.com/twinstep/twinstep/internal/sandbox/jail/kernel"
	"github.com/twinstep/twinstep/internal/sandbox/jail/whole"
	"github.com/twinstep/twinstep/program"
	"github.com/twinstep/twinstep/program/chunk"
	"github.com/twinstep/twinstep/program/folder"
)

const memoryBytes, diskBytes = 512 << 20, 8 << 30

var (
	steps    = flag.Uint64("steps", 0, "the model's time steps")
	segments = flag.Uint64("segments", 1, "how many states to commit to")
	template = flag.String("template", "", "the input file that says which time steps to make")
	function = flag.String("function", "", "commit to the whole process at this function, in one run")
)

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func main() {
	flag.Parse()
	store := chunk.Map{}
	files := folder.New(store, nil, diskBytes)
	put := func(name string, data []byte) { must(0, errors.Join(files.Create(name), files.WriteAt(name, data, 0))) }
	for _, entry := range must(os.ReadDir(flag.Arg(1))) {
		put(entry.Name(), must(os.ReadFile(filepath.Join(flag.Arg(1), entry.Name()))))
	}
	text, count := string(must(os.ReadFile(filepath.Join(flag.Arg(1), *template)))), *steps / *segments
	prepare := func(first, count uint64) {
		put(*template, []byte(strings.NewReplacer("@FIRST@", fmt.Sprint(first), "@COUNT@", fmt.Sprint(count)).Replace(text)))
	}
	var began time.Time
	if *function != "" {
		p := must(whole.Load(must(whole.Gather(flag.Arg(0), nil, *function, count, memoryBytes)), memoryBytes, time.Hour))
		prepare(0, *steps)
		began = time.Now()
		m := must(p.Start(program.Job{Steps: *segments, Files: files, Chunks: store}))
		for range *segments {
			must(0, m.Step())
			must(m.Save(false))
		}
	} else {
		img := must(image.Load(must(whole.Gather(flag.Arg(0), nil, "main", 1, memoryBytes)).Files, memoryBytes))
		prog := must(jail.New(img))
		began = time.Now()
		for segment := range *segments {
			prepare(segment*count, count)
			must(0, run(prog, img, files))
			must(files.Save(false))
		}
	}
	fmt.Printf("%.2f s\n", time.Since(began).Seconds())
	export(files, ".", flag.Arg(2))
}

// run runs the executable once, to its exit.
func run(prog *jail.Program, img *image.Image, files *folder.Folder) error {
	p, err := prog.Start()
	if err != nil {
		return err
	}
	defer p.Close()
	p.Allow(time.Hour)
	k := kernel.New(img, p, kernel.Config{Files: files})
	for err = k.Boot(&p.Regs); err == nil; {
		if _, err = p.Resume(); err == nil {
			err = k.Call(&p.Regs)
		}
	}
	if exit, ok := errors.AsType[*kernel.Exit](err); ok && exit.Status == 0 {
		return nil
	}
	return fmt.Errorf("%w: %s", err, k.LastWords())
}

func export(files *folder.Folder, name, to string) {
	if info := must(files.Stat(name)); !info.Dir {
		data := make([]byte, info.Size)
		must(files.ReadAt(name, data, 0))
		must(0, os.WriteFile(filepath.Join(to, name), data, 0o666))
		return
	}
	must(0, os.MkdirAll(filepath.Join(to, name), fs.ModePerm))
	for _, inside := range must(files.List(name)) {
		export(files, filepath.Join(name, inside), to)
	}
}
