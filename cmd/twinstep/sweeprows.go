package main

import (
	"context"
	"io"
	"maps"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync"
	"unicode"

	"golang.org/x/sync/errgroup"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/cli"
	"github.com/twinstep/twinstep/internal/protocol/chunk/pack"
	"github.com/twinstep/twinstep/internal/storage/batchfile"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// The cluster keeps no table, but it has the jobs that were made of one. A word that differs among those stands for a column.

// An earlierBatch is the one that --after names. It has no runs if the cluster was not asked, or has no such batch yet.
type earlierBatch struct {
	name string
	runs map[string]client.Run
	*client.Client
}

// checkRows refuses a row that would go on from its neighbour's output.
func (b earlierBatch) checkRows(ctx context.Context, table *batchfile.Table, sweep *batchfile.Sweep, arguments []string, asFile string) error {
	if b.runs == nil {
		return nil
	}
	then, now := batchfile.Cells{}, table.Cells()
	if now == nil {
		return nil
	}
	texts, err := b.texts(ctx, asFile)
	if err != nil {
		return err
	}
	var first []string
	varies := map[int]bool{}
	for _, row := range slices.Sorted(maps.Keys(texts)) {
		words := wordsOf(texts[row])
		if first == nil {
			first = words
		}
		for at, word := range words {
			if len(texts) == 1 || at >= len(first) || word != first[at] {
				varies[at] = true
			}
		}
	}
	add := func(to batchfile.Cells, row, text string) {
		words := append(wordsOf(text), "")
		for at := range varies {
			to.Set("word "+strconv.Itoa(at), row, words[min(at, len(words)-1)])
		}
	}
	for row, text := range texts {
		add(then, row, text)
	}
	var names []string
	for p := range sweep.Points() {
		names = append(names, p.Name)
	}
	chosen := oneForEachRow(names)
	for p := range sweep.Points() {
		if row, _, _ := strings.Cut(p.Name, ","); chosen[row] == p.Name {
			add(now, row, strings.Join(arguments, " ")+" "+p.Word(0))
		}
	}
	if err := now.CheckPlaces(then, b.name); err != nil {
		return cli.Exit(err, cli.ExitBadInput, batchfile.NameTheRows)
	}
	return nil
}

func wordsOf(text string) []string {
	return strings.FieldsFunc(text, func(r rune) bool { return unicode.IsSpace(r) || strings.ContainsRune(`=,:;"'{}[]()`, r) })
}

// oneForEachRow picks among the names of jobs. With a pattern beside the table, a row has several, such as 1,seed=7.
func oneForEachRow(names []string) map[string]string {
	chosen := map[string]string{}
	for _, name := range names {
		if row, _, _ := strings.Cut(name, ","); chosen[row] == "" || name < chosen[row] {
			chosen[row] = name
		}
	}
	return chosen
}

// texts returns, by row, the arguments and the input of a job, and its file of this name.
func (b earlierBatch) texts(ctx context.Context, file string) (map[string]string, error) {
	const atOnce = 16
	var mu sync.Mutex
	texts := map[string]string{}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(atOnce)
	for row, name := range oneForEachRow(slices.Collect(maps.Keys(b.runs))) {
		group.Go(func() error {
			reply, err := b.Job(ctx, b.name, name)
			if err != nil {
				return err
			}
			text, err := b.textOf(ctx, reply.GetJob().GetSpec(), file)
			mu.Lock()
			defer mu.Unlock()
			texts[row] = text
			return err
		})
	}
	return texts, group.Wait()
}

func (b earlierBatch) textOf(ctx context.Context, spec *pb.Spec, file string) (string, error) {
	const maxBytes = 1 << 20 // no INPUT is as long
	disk, release, err := b.Blobs(ctx)
	if err != nil {
		return "", err
	}
	defer release()
	parts := slices.Clone(spec.GetArgs())
	if size := spec.GetInput().GetSize(); size > 0 && size <= maxBytes {
		input, err := pack.ReadAll(disk, spec.Input)
		if err != nil {
			return "", err
		}
		parts = append(parts, string(input))
	}
	for _, m := range spec.GetFiles() {
		if err == nil && file != "" && m.Name == path.Clean(file) && m.OutputOf == "" && m.Pack.GetSize() <= maxBytes {
			err = pack.EachFile(disk, m.Pack, m.Root, func(_ string, _ uint64, contents io.Reader) error {
				text, err := io.ReadAll(contents)
				parts = append(parts, string(text))
				return err
			})
		}
	}
	return strings.Join(parts, " "), err
}
