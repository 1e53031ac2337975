package ensemble

import (
	"context"
	"errors"
	"io"
	"iter"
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

// EarlierJobs are those that a night goes on from. Batches has that of each, by its name.
type EarlierJobs struct {
	// Called is what messages call their night.
	Called  string
	Batches map[string]string
	*client.Client
}

// CheckRows refuses a row that would go on from its neighbour's output. cells are those of tonight's table, and jobs yields the
// name of each of its jobs, with its arguments and its input. asFile is the name of the file that holds that input, if one does.
func (b EarlierJobs) CheckRows(ctx context.Context, cells batchfile.Cells, jobs iter.Seq2[string, string], asFile string) error {
	if len(b.Batches) == 0 || cells == nil {
		return nil
	}
	then, now := batchfile.Cells{}, maps.Clone(cells)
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
	for name := range jobs {
		names = append(names, name)
	}
	chosen := oneForEachRow(names)
	for name, text := range jobs {
		if row, _, _ := strings.Cut(name, ","); chosen[row] == name {
			add(now, row, text)
		}
	}
	if err := now.CheckPlaces(then, b.Called); err != nil {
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
func (b EarlierJobs) texts(ctx context.Context, file string) (map[string]string, error) {
	const atOnce = 16
	var mu sync.Mutex
	texts := map[string]string{}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(atOnce)
	for row, name := range oneForEachRow(slices.Collect(maps.Keys(b.Batches))) {
		group.Go(func() error {
			reply, err := b.Job(ctx, b.Batches[name], name)
			if errors.Is(err, client.ErrNotFound) { // a saved output can outlive its batch
				return nil
			} else if err != nil {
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

func (b EarlierJobs) textOf(ctx context.Context, spec *pb.Spec, file string) (string, error) {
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
