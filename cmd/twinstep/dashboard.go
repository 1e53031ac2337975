package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"

	"github.com/spf13/cobra"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/cli"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/terminal"
	"github.com/twinstep/twinstep/internal/coordinator/dashboard"
)

func dashboardCommand(a *cli.App) *cobra.Command {
	var (
		port uint16
		open bool

		address, certificate, key string
	)
	command := &cobra.Command{
		Use:   "dashboard",
		Short: "Watch batches, disputes and the fleet in a browser",
		Long: `Serves the dashboard on this machine until it is interrupted, and prints its link.
On a desktop it opens the link as well.

The token stays in this process. The link can only read, works only from this
machine, and dies with the command.

With --listen it serves a whole team over TLS, with a certificate that their browsers
trust. Each member logs in with a token, and sees what that token allows. The command's
own token then only says which cluster to show, so a reader's will do.`,
		Example: `  twinstep dashboard
  ssh -t -L 7480:localhost:7480 login-node twinstep dashboard --port 7480
  twinstep dashboard --listen :7443 --tls-cert fullchain.pem --tls-key key.pem`,
		Args: cli.Arguments(),
	}
	command.Flags().Uint16Var(&port, "port", 0, "listen on this `PORT` of 127.0.0.1 (default: any free one)")
	command.Flags().BoolVar(&open, "open", true, "open a browser, when run from a terminal on a desktop")
	command.Flags().StringVar(&address, "listen", "", "serve a team at this `[HOST]:PORT`, with TLS and a login")
	command.Flags().StringVar(&certificate, "tls-cert", "", "the `FILE` with the certificate and its chain, in PEM")
	command.Flags().StringVar(&key, "tls-key", "", "the `FILE` with the certificate's key, in PEM")
	command.MarkFlagsRequiredTogether("listen", "tls-cert", "tls-key")
	command.MarkFlagsMutuallyExclusive("listen", "port")

	return a.Remote(command, func(ctx context.Context, c *client.Client, _ []string) error {
		// A refused token is better told here. An outage is what the page is for.
		if nodes := c.Nodes(ctx); !slices.ContainsFunc(nodes, func(n client.Node) bool { return !errors.Is(n.Err, client.ErrDenied) }) {
			return nodes[0].Err
		}
		c.Delayed = nil
		listen := func() (*dashboard.Dashboard, error) { return dashboard.Listen(c, port) }
		if address != "" {
			open = false
			listen = func() (*dashboard.Dashboard, error) { return dashboard.ListenForTeam(c, address, certificate, key) }
		}
		dashboard, err := listen()
		if err != nil {
			return err
		}
		ctx, stop := cli.Interruptible(ctx)
		defer stop()
		fmt.Println(dashboard.Link())
		terminal.Note("The dashboard is up at that link. Press Ctrl-C to stop it.")
		if browser := desktopBrowser(); open && browser != nil && terminal.IsTerminal(os.Stdout) {
			go exec.Command(browser[0], append(browser[1:], dashboard.OneTimeLink())...).Run() // if it fails, there is the link
		}
		return dashboard.Serve(ctx)
	})
}

// desktopBrowser returns the command that opens a link, or nil if nobody would see it.
func desktopBrowser() []string {
	switch {
	case os.Getenv("SSH_CONNECTION") != "":
		return nil
	case runtime.GOOS == "darwin":
		return []string{"open"}
	case runtime.GOOS == "windows":
		return []string{"rundll32", "url.dll,FileProtocolHandler"}
	case os.Getenv("DISPLAY") != "" || os.Getenv("WAYLAND_DISPLAY") != "":
		return []string{"xdg-open"}
	}
	return nil
}
