package cli

import (
	"context"
	"fmt"
	"iter"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/show"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/terminal"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

const completionTimeout = time.Second

// offer completes a word with what the cluster lists, if it answers promptly.
func offer[T any](a *App, list func(*client.Client, context.Context) iter.Seq2[T, error], describe func(T) (word, about string)) cobra.CompletionFunc {
	return func(cmd *cobra.Command, _ []string, _ string) ([]cobra.Completion, cobra.ShellCompDirective) {
		c, _, err := a.connect()
		if err != nil {
			return nil, cobra.ShellCompDirectiveNoFileComp
		}
		defer c.Close()
		ctx, cancel := context.WithTimeout(cmd.Context(), completionTimeout)
		defer cancel()
		var words []cobra.Completion
		for item, err := range list(c, ctx) {
			if err == nil {
				word, about := describe(item)
				words = append(words, cobra.CompletionWithDesc(terminal.Printable(word), terminal.Printable(about)))
			}
		}
		return words, cobra.ShellCompDirectiveNoFileComp
	}
}

// completions chooses by the name that the help gives to an argument or a flag's value, so a new command needs no
// completion code of its own.
func (a *App) completions(placeholder string) cobra.CompletionFunc {
	among := func(words ...string) cobra.CompletionFunc {
		return cobra.FixedCompletions(words, cobra.ShellCompDirectiveNoFileComp)
	}
	switch placeholder {
	case "BATCH":
		return offer(a, (*client.Client).Batches, func(b *pb.Batch) (string, string) {
			return b.Name, fmt.Sprintf("%d of %d ended", client.Ended(b), b.Jobs)
		})
	case "JOB":
		return a.completeJob
	case "WORKER":
		return offer(a, (*client.Client).Workers, func(s *pb.WorkerStatus) (string, string) { return s.Worker.Owner + "/" + s.Worker.Name, s.State })
	case "OWNER":
		return offer(a, (*client.Client).Owners, func(s *pb.OwnerStatus) (string, string) {
			return s.Owner.Name, terminal.Count(s.Owner.Workers, "worker")
		})
	case "PROGRAM":
		return offer(a, (*client.Client).Programs, func(p *pb.Program) (string, string) { return p.Name, "" })
	case "TOKEN-ID":
		return offer(a, (*client.Client).Tokens, func(t *pb.Token) (string, string) { return t.Id, terminal.Word(t.Role, "ROLE_") + " " + t.Holder })
	case "ROLE":
		return among("operator", "submitter", "reader")
	case "LEVEL":
		return among("debug", "info", "warn", "error")
	case "DIR":
		return cobra.FixedCompletions(nil, cobra.ShellCompDirectiveFilterDirs)
	}
	if strings.HasPrefix(placeholder, "FILE") {
		return cobra.FixedCompletions(nil, cobra.ShellCompDirectiveDefault)
	}
	return cobra.NoFileCompletions
}

// completeJob offers the first few jobs of the batch that was named before it.
func (a *App) completeJob(cmd *cobra.Command, args []string, typed string) ([]cobra.Completion, cobra.ShellCompDirective) {
	return offer(a, func(c *client.Client, ctx context.Context) iter.Seq2[*pb.Job, error] {
		found, _ := c.FindJobs(ctx, &pb.FindJobsRequest{Batch: Optional(args), Prefix: typed})
		return show.These(found.GetJobs()...)
	}, func(job *pb.Job) (string, string) { return job.Name, "" })(cmd, args, typed)
}

func (a *App) addCompletions(command *cobra.Command) {
	command.Flags().VisitAll(func(flag *pflag.Flag) {
		if placeholder, _ := pflag.UnquoteUsage(flag); placeholder != "" {
			command.RegisterFlagCompletionFunc(flag.Name, a.completions(placeholder))
		}
	})
	if command.ValidArgs == nil && !command.HasSubCommands() {
		usage, _, _ := strings.Cut(strings.Replace(command.Use, " | --", " --", 1), " --")
		placeholders := strings.Fields(usage)[1:]
		command.ValidArgsFunction = func(cmd *cobra.Command, args []string, typed string) ([]cobra.Completion, cobra.ShellCompDirective) {
			at := len(args)
			if strings.Contains(usage, "...") {
				at = min(at, len(placeholders)-1)
			}
			if at >= len(placeholders) {
				return nil, cobra.ShellCompDirectiveNoFileComp
			}
			return a.completions(strings.Trim(placeholders[at], "[]{"))(cmd, args, typed)
		}
	}
	for _, child := range command.Commands() {
		a.addCompletions(child)
	}
}
