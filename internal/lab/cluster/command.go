package cluster

import (
	"bytes"
	"context"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/sync/errgroup"

	"braid/client"
	"braid/internal/base/period"
	"braid/internal/base/piece"
	"braid/internal/lab/scenario"
)

// Command prepares `braid ARGS...` with the client pointed at the site. Start
// or run it by way of Within.
func (c *Cluster) Command(ctx context.Context, site piece.Site, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, c.Program, args...)
	cmd.Env = c.environment(client.ProfileEnv + "=" + c.Profile(site))
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return cmd
}

// Braid runs `braid ARGS...` at the site, and returns what it printed. An error
// wraps an *exec.ExitError, and has the command's own complaint.
func (c *Cluster) Braid(ctx context.Context, site piece.Site, args ...string) (string, error) {
	var out, complaint bytes.Buffer
	cmd := c.Command(ctx, site, args...)
	cmd.Stdout, cmd.Stderr = &out, &complaint
	err := c.Within(site, cmd.Start)
	if err == nil {
		err = cmd.Wait()
	}
	if err != nil {
		err = fmt.Errorf("braid %s at %s: %w: %s", strings.Join(args, " "), site, err, bytes.TrimSpace(complaint.Bytes()))
	}
	return out.String(), err
}

// Load loads each folder at its site: the sites at once, and each one's tables in turn.
// Every file counts, even one that another site has too.
func (c *Cluster) Load(ctx context.Context, folders []scenario.Folder) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, site := range c.Sites {
		group.Go(func() error {
			for _, folder := range folders {
				if folder.Site != site.Name {
					continue
				}
				if _, err := c.Braid(ctx, site.Name, "load", "--append", folder.Table, folder.Dir); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}

// ExpectNoMore tells the cluster that a site which lacks a date of the folders'
// tables is not late: a scenario has all its data from the start.
func (c *Cluster) ExpectNoMore(ctx context.Context, folders []scenario.Folder) error {
	group, ctx := errgroup.WithContext(ctx)
	declared := map[string]bool{}
	for _, folder := range folders {
		dated := slices.ContainsFunc(folder.Files, func(path string) bool {
			_, ok := period.Parse(filepath.Dir(path))
			return ok
		})
		if dated && !declared[folder.Table] {
			declared[folder.Table] = true
			group.Go(func() error {
				_, err := c.Braid(ctx, folder.Site, "declare", folder.Table, "--irregular")
				return err
			})
		}
	}
	return group.Wait()
}
