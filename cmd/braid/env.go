package main

import (
	"context"
	"encoding/json"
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

	"braid/internal/base/pki"
)

func envVerb() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "env [-- COMMAND...]",
		Short: "Point psql, psycopg or pandas at the cluster",
		Long: `Print the variables that point Postgres clients at the cluster, or run a command
with them. Every node answers Postgres on its ordinary port, over TLS; the
password is your token. The cluster's certificate is saved beside your profile.

BRAID_FLIGHT_URI and BRAID_FLIGHT_OPTIONS do the same for ADBC's Flight SQL driver.`,
		Example: `  braid env -- psql
  eval "$(braid env)"`,
	}
	return withSession(cmd, func(_ context.Context, s *session, args []string) error {
		variables, err := s.clientVariables()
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

func (s *session) clientVariables() (map[string]string, error) {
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
	flightOptions, _ := json.Marshal(map[string]string{ // strings cannot fail
		"adbc.flight.sql.authorization_header":                "Bearer " + s.profile.Token,
		"adbc.flight.sql.client_option.tls_root_certs":        s.profile.Authority,
		"adbc.flight.sql.client_option.tls_override_hostname": pki.ServerName,
	})
	return map[string]string{
		"BRAID_FLIGHT_URI": "grpc+tls://" + s.profile.Addresses[0], "BRAID_FLIGHT_OPTIONS": string(flightOptions),
		"PGHOST": strings.Join(hosts, ","), "PGPORT": strings.Join(ports, ","), "PGCONNECT_TIMEOUT": "5",
		"PGUSER": "braid", "PGDATABASE": "braid", "PGPASSWORD": s.profile.Token,
		// The authority signs only this cluster's nodes, so their host names add nothing.
		"PGSSLMODE": "verify-ca", "PGSSLROOTCERT": authority,
	}, err
}
