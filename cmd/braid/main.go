// Braid runs one map-reduce job across several distant clusters. This is its
// only program: a node, the client and the lab.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	"braid/client"
	"braid/internal/kernel"
	"braid/internal/ledger/voter"
)

// verbs has one entry for each verb's file, which adds it in init.
var verbs []func() *cobra.Command

// The exit codes, which scripts rely on.
const (
	exitFailed      = 1
	exitUsage       = 2
	exitRefused     = 3
	exitCancelled   = 4
	exitUnavailable = 5
	exitInterrupted = 130
)

const about = `Braid runs one map-reduce job across several distant clusters.

Exit codes:
    0  done
    1  the job or the command failed
    2  the command line is wrong
    3  the cluster refused: bad SQL, an unknown name, no permission
    4  the job was cancelled
    5  no answer in time; a change may or may not have been made
  130  interrupted`

// An exitError is an error that knows its exit code.
type exitError struct {
	code int
	error
}

func (e exitError) Unwrap() error { return e.error }

func main() {
	kernel.RunChildIfAsked()
	voter.RunChildIfAsked()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // a second signal kills
	os.Exit(run(ctx))
}

func run(ctx context.Context) int {
	root := &cobra.Command{Use: "braid", Long: about, SilenceErrors: true, SilenceUsage: true}
	for _, verb := range verbs {
		root.AddCommand(verb())
	}
	parsed := false
	root.PersistentPreRunE = func(cmd *cobra.Command, _ []string) error {
		err := errors.Join(cmd.ValidateRequiredFlags(), cmd.ValidateFlagGroups())
		parsed = err == nil
		return err
	}
	cmd, err := root.ExecuteContextC(ctx)
	switch {
	case err == nil:
		return 0
	case !parsed:
		fmt.Fprintf(os.Stderr, "braid: %v\nsee `%s --help`\n", err, cmd.CommandPath())
		return exitUsage
	case ctx.Err() != nil && errors.Is(err, context.Canceled):
		return exitInterrupted
	}
	fmt.Fprintln(os.Stderr, "braid:", message(err))
	return exitCode(err)
}

func exitCode(err error) int {
	var exit exitError
	switch {
	case errors.As(err, &exit):
		return exit.code
	case client.IsUnavailable(err), errors.Is(err, context.DeadlineExceeded):
		return exitUnavailable
	case connect.IsWireError(err) && connect.CodeOf(err) != connect.CodeInternal:
		return exitRefused
	}
	return exitFailed
}

// message is an error without the protocol's name for its code.
func message(err error) string {
	var refusal *connect.Error
	if errors.As(err, &refusal) {
		return strings.Replace(err.Error(), refusal.Error(), refusal.Message(), 1)
	}
	return err.Error()
}
