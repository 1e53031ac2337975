package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/cli"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/terminal"
	"github.com/twinstep/twinstep/internal/coordinator/dashboard"
)

func dashboardCommand(a *cli.App) *cobra.Command {
	var address string
	var tls []string
	command := &cobra.Command{
		Use:   "dashboard",
		Short: "Watch batches, disputes and the fleet in a browser",
		Long: `Serves the dashboard on this machine until it is interrupted, and prints its link.
On a desktop it opens the link as well.

The token stays in this process. The link can only read, works only from this
machine, and dies with the command.

With --tls it serves a whole team, with a certificate that their browsers
trust. Each member logs in with a token, and sees what that token allows. The command's
own token then only says which cluster to show, so a reader's will do.`,
		Example: `  twinstep dashboard
  ssh -t -L 7480:localhost:7480 login-node twinstep dashboard --listen 7480
  twinstep dashboard --listen :7443 --tls fullchain.pem,key.pem`,
		Args: cli.Arguments(),
	}
	command.Flags().StringVar(&address, "listen", "0", "listen on this `PORT` of 127.0.0.1, where 0 is any; with --tls, on this [HOST]:PORT")
	// Gains one address for a team, with a login. It is off because it needs a certificate, and opens a port to others. Turn it on if people
	// cannot run the dashboard themselves. The gain was not measured. See journal/dashboard.md.
	command.Flags().StringSliceVar(&tls, "tls", nil, "serve a team, with a login: `FILE,FILE` are the certificate with its chain, and its key, in PEM")

	return a.Remote(command, func(ctx context.Context, c *client.Client, _ []string) error {
		port, badPort := strconv.ParseUint(address, 10, 16)
		forTeam := command.Flags().Changed("tls")
		if forTeam && (len(tls) != 2 || badPort == nil) || !forTeam && badPort != nil {
			return cli.BadInput(errors.New("give either --listen PORT, or --listen [HOST]:PORT with --tls CERTIFICATE,KEY"))
		}
		// A refused token is better told here. An outage is what the page is for.
		if nodes := c.Nodes(ctx); !slices.ContainsFunc(nodes, func(n client.Node) bool { return !errors.Is(n.Err, client.ErrDenied) }) {
			return nodes[0].Err
		}
		c.Delayed = nil
		listen := func() (*dashboard.Dashboard, error) { return dashboard.Listen(c, uint16(port)) }
		if forTeam {
			listen = func() (*dashboard.Dashboard, error) { return dashboard.ListenForTeam(c, address, tls[0], tls[1]) }
		}
		dashboard, err := listen()
		if err != nil {
			return err
		}
		dashboard.InsistOn(func(ctx context.Context, viewer *client.Client) error {
			_, err := cli.CheckHistory(ctx, viewer)
			return err
		})
		ctx, stop := cli.Interruptible(ctx)
		defer stop()
		fmt.Println(dashboard.Link())
		terminal.Note("The dashboard is up at that link. Press Ctrl-C to stop it.")
		if browser := desktopBrowser(); !forTeam && browser != nil && terminal.IsTerminal(os.Stdout) {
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
