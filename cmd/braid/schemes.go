package main

import (
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"braid/client"
	"braid/internal/source/origin"
)

// This file refuses a URL where a verb takes a path, before it has done anything.

// urlsOf has the verbs whose arguments may be paths, with the kinds of URL that each takes as well. Load checks its
// own, since its refusal must still hold the jobs that need its other files.
var urlsOf = map[string][]string{
	"get": {"s3://", "gs://", "abfss://", "iceberg://"}, "attach": {"s3://", "gs://", "abfss://", "iceberg://"},
	"backup": nil, "restore": nil, "sql": nil, "submit": nil, "explain": nil, "cancel": nil,
}

var pathFlags = []string{"profile", "config", "data", "out", "file"}

func checkSchemes(cmd *cobra.Command, args []string) (err error) {
	if urls, takesPaths := urlsOf[strings.TrimPrefix(cmd.CommandPath(), "braid ")]; takesPaths {
		for _, arg := range args {
			if err := checkScheme(cmd.CommandPath(), arg, urls...); err != nil {
				return err
			}
		}
	}
	cmd.Flags().Visit(func(flag *pflag.Flag) {
		values := []string{flag.Value.String()}
		if list, isList := flag.Value.(pflag.SliceValue); isList {
			values = list.GetSlice()
		}
		for _, value := range values {
			if err == nil && slices.Contains(pathFlags, flag.Name) {
				err = checkScheme("--"+flag.Name, value)
			}
		}
	})
	return err
}

func checkScheme(taker, location string, urls ...string) error {
	err := client.CheckLocal(location)
	isTaken := func(url string) bool {
		return strings.HasPrefix(location, url) || url == "s3://" && origin.InStore(location)
	}
	if err == nil || slices.ContainsFunc(urls, isTaken) {
		return nil
	}
	return fmt.Errorf("%s: %w%s", taker, err, strings.Join(append([]string{""}, urls...), ", or a URL that begins with "))
}
