package main

// This file makes a load hold jobs although its command line cannot be parsed. Its files are as missing as those of any other failure.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"braid/api"
	"braid/internal/run/load"
)

// refuseUnreadableLoad runs the verb without the flags that cannot be read, so that it can record its failure.
func refuseUnreadableLoad(cmd *cobra.Command, why error) error {
	_, line, _ := cmd.Root().Find(os.Args[1:]) // it has been found once
	flags := cmd.Flags()
	line = slices.DeleteFunc(slices.Clone(line), func(word string) bool {
		return flags.ParseAll([]string{word, ""}, func(*pflag.Flag, string) error { return nil }) != nil
	})
	// Only a last flag can still fail, for want of its value, and all else has been read by then.
	_ = flags.ParseAll(line, func(flag *pflag.Flag, value string) error { _ = flags.Set(flag.Name, value); return nil })
	if args := flags.Args(); cmd.ValidateArgs(args) == nil {
		if err := cmd.RunE(cmd, args); errors.Is(err, why) {
			return err
		}
	}
	return fmt.Errorf("%w\nthis command could not be read, so its failure holds no job", why)
}

// refuseGuessedLoad is given arguments of which any may be the value of an unknown flag. It takes the
// first that names a table for the table, and those after it that exist for the paths.
func (s *session) refuseGuessedLoad(ctx context.Context, spec load.Spec, args []string, why error) error {
	tables, err := s.Tables(ctx)
	for i, name := range args {
		spec.Table, spec.Paths = name, slices.DeleteFunc(slices.Clone(args[i+1:]), func(path string) bool { _, err := os.Lstat(path); return err != nil })
		if len(spec.Paths) > 0 && slices.ContainsFunc(tables, func(t *api.Table) bool { return strings.EqualFold(t.Name, name) }) {
			spec.Paths = withoutFlagValues(spec.Paths)
			return s.refuseLoad(ctx, spec, why)
		}
	}
	return cmp.Or(err, errors.New("the command names no table with files"))
}

// withoutFlagValues leaves out a file that follows a flag, lies in no partition and is of another kind than all other paths, as in --profil a.yaml.
func withoutFlagValues(paths []string) []string {
	data := slices.DeleteFunc(slices.Clone(paths), func(path string) bool {
		info, err := os.Stat(path)
		return err == nil && !info.IsDir() && !strings.Contains(path, "=") && strings.HasPrefix(os.Args[max(0, slices.Index(os.Args, path)-1)], "-") &&
			!slices.ContainsFunc(paths, func(other string) bool { return other != path && filepath.Ext(other) == filepath.Ext(path) })
	})
	if len(data) == 0 {
		return paths
	}
	return data
}
