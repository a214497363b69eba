package main

import (
	"context"
	"fmt"
	"maps"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/spf13/cobra"
)

func envVerb() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "env [-- COMMAND...]",
		Short: "Point psql, psycopg or pandas at the cluster",
		Long: `Print the variables that point Postgres clients at the cluster, or run a command
with them. Every node answers Postgres on its ordinary port, over TLS; the
password is your token. The cluster's certificate is saved beside your profile.`,
		Example: `  braid env -- psql
  eval "$(braid env)"`,
	}
	return withSession(cmd, func(_ context.Context, s *session, args []string) error {
		variables, err := s.postgresVariables()
		if err != nil {
			return err
		}
		if s.json {
			return printJSON(variables)
		}
		for _, name := range slices.Sorted(maps.Keys(variables)) {
			if len(args) == 0 {
				fmt.Printf("export %s='%s'\n", name, strings.ReplaceAll(variables[name], "'", `'\''`))
			} else if err := os.Setenv(name, variables[name]); err != nil {
				return err
			}
		}
		if len(args) == 0 {
			return nil
		}
		program, err := exec.LookPath(args[0])
		if err != nil {
			return err
		}
		return syscall.Exec(program, args, os.Environ())
	})
}

func (s *session) postgresVariables() (map[string]string, error) {
	var hosts, ports []string
	for _, address := range s.profile.Addresses {
		host, port, err := net.SplitHostPort(address)
		if err != nil {
			return nil, fmt.Errorf("profile: %w", err)
		}
		hosts, ports = append(hosts, host), append(ports, port)
	}
	authority, err := filepath.Abs(s.profilePath + ".crt")
	if err != nil {
		return nil, err
	}
	if saved, _ := os.ReadFile(authority); string(saved) != s.profile.Authority {
		err = os.WriteFile(authority, []byte(s.profile.Authority), 0o644)
	}
	return map[string]string{
		"PGHOST": strings.Join(hosts, ","), "PGPORT": strings.Join(ports, ","), "PGCONNECT_TIMEOUT": "5",
		"PGUSER": "braid", "PGDATABASE": "braid", "PGPASSWORD": s.profile.Token,
		// The authority signs only this cluster's nodes, so their host names add nothing.
		"PGSSLMODE": "verify-ca", "PGSSLROOTCERT": authority,
	}, err
}
