package main

import (
	"context"
	"errors"
	"time"

	"github.com/spf13/cobra"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/cli"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/terminal"
	"github.com/twinstep/twinstep/internal/protocol/format"
)

func backupCommand(a *cli.App) *cobra.Command {
	return a.Remote(&cobra.Command{
		Use:   "backup FILE",
		Short: "Save a running cluster's ledger and blobs",
		Long: `Saves everything that was confirmed before it started, while the cluster carries on.
FILE is replaced only once the new backup has been read back and checked. It holds
every input and output, but no key: keep the directory from init as well.

If the new backup lacks a blob, or FILE has outcomes or commands that it lacks, or is from another
cluster or version, this exits 1 and leaves FILE as it is. What could be saved is then in
FILE.incomplete-TIME. A batch that is dropped while the backup runs is saved all the same.

FILE must be a regular file, or a link to one.`,
		Example: `  twinstep backup "twinstep-$(date +%F).tar" --token-file config/admin.token`,
		Args:    cli.Arguments("FILE"),
	}, func(ctx context.Context, c *client.Client, args []string) error {
		ctx, stop := cli.Interruptible(ctx)
		defer stop()
		manifest, err := c.Backup(ctx, args[0])
		if _, poorer := errors.AsType[*client.PoorerBackupError](err); poorer {
			return cli.Exit(err, cli.ExitFailed, "Keep the earlier backups: they may hold the only copy of what is missing. See docs/recovery.md.")
		} else if err == nil {
			describeBackup(a, "Saved and checked", manifest)
			if _, err := format.Data.Read("it", manifest.Format); err != nil {
				terminal.Note("It has the cluster's data format, %q. Only a twinstep with that format can restore it, and this one has %q.", manifest.Format, format.Data.Version)
			}
		}
		return err
	})
}

func describeBackup(a *cli.App, done string, m client.Manifest) {
	a.Out.Line("%s the cluster %s as of %s: a ledger of %.1f MB, and %s of %.1f MB.",
		done, m.CA, m.Taken.Format(time.RFC3339), float64(m.LedgerBytes)/1e6, terminal.Count(m.Blobs, "blob"), float64(m.BlobBytes)/1e6)
}
