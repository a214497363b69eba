package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"braid/api"
	"braid/client"
)

func environmentVerb() *cobra.Command {
	cmd := &cobra.Command{Use: "environment", Short: "Add, list and remove the packages and files of Python functions"}
	return withSubverbs(cmd, environmentAddVerb(), environmentListVerb(), environmentRemoveVerb())
}

func environmentsOf(s *session) client.Environments { return client.Environments{Client: s.Client} }

func environmentAddVerb() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "add NAME",
		Short: "Build an environment with uv, and send it to every site",
		Long: `Install packages for the nodes' Python, and send them to every site with some
files. This machine needs uv, whose own settings choose the package index. The
nodes need neither. pyarrow is always installed.

A function finds the files in its working directory, and can import those that
are modules. The environment named default serves functions that name none.`,
		Example: "  braid environment add fraud-v3 --requirements requirements.txt --file model.joblib",
		Args:    cobra.ExactArgs(1),
	}
	requirements := cmd.Flags().StringArrayP("requirements", "r", nil, "a file that lists packages, as pip reads it")
	files := cmd.Flags().StringArray("file", nil, "a file or a folder to include; give it once for each")
	replace := cmd.Flags().Bool("replace", false, "replace an environment of that name, for all jobs that are submitted afterwards")
	return withSession(cmd, func(ctx context.Context, s *session, args []string) (err error) {
		e := client.Environment{Name: args[0], Replace: *replace, Copying: func(sites []string) {
			fmt.Fprintf(os.Stderr, "copying to %s\n", strings.Join(sites, ", "))
		}}
		if e.Files, err = byBaseName(*files); err != nil {
			return err
		}
		if e.Packages, err = os.MkdirTemp("", "braid-packages-"); err != nil {
			return err
		}
		defer os.RemoveAll(e.Packages)
		var architecture string
		if e.Python, architecture, err = environmentsOf(s).Platform(ctx); err != nil {
			return err
		}
		if err := installPackages(ctx, e, architecture, *requirements); err != nil {
			return err
		}
		res, err := environmentsOf(s).Add(ctx, e)
		if err != nil {
			return err
		}
		for _, failure := range res.Failures {
			fmt.Fprintf(os.Stderr, "braid: a site will fetch the environment later (%s)\n", failure)
		}
		return s.say(res, "environment %s has %s for Python %s, at %s", e.Name, size(res.Environment.Bytes), e.Python, strings.Join(res.Sites, ", "))
	})
}

// byBaseName checks the paths before anything slow has begun.
func byBaseName(paths []string) (map[string]string, error) {
	named := map[string]string{}
	for _, path := range paths {
		whole, err := filepath.Abs(path)
		if err == nil {
			_, err = os.Stat(path)
		}
		name := filepath.Base(whole)
		if err != nil {
			return nil, err
		} else if named[name] != "" {
			return nil, fmt.Errorf("%s and %s would have one name; rename one, or give their folders", named[name], path)
		}
		named[name] = path
	}
	return named, nil
}

// wheelMachines has the names of architectures in the tags of wheels.
var wheelMachines = map[string]string{"amd64": "x86_64", "arm64": "aarch64"}

// installPackages also compiles them, since a function cannot write to its environment and would do that at every start.
// The bytecode names no temporary path and no time, so the same packages give the same files.
func installPackages(ctx context.Context, e client.Environment, architecture string, requirements []string) error {
	install := []string{"pip", "install", "--python", e.Python, "--python-platform", wheelMachines[architecture] + "-manylinux_2_28", "--target", e.Packages, "pyarrow"}
	for _, path := range requirements {
		install = append(install, "--requirements", path)
	}
	if err := runUV(ctx, install...); err != nil {
		return err
	}
	const compile = `import compileall, py_compile, sys
compileall.compile_dir(sys.argv[1], quiet=2, workers=0, stripdir=sys.argv[1], invalidation_mode=py_compile.PycInvalidationMode.UNCHECKED_HASH)`
	return runUV(ctx, "run", "--no-project", "--python", e.Python, "python", "-W", "ignore", "-c", compile, e.Packages)
}

func runUV(ctx context.Context, args ...string) error {
	uv := exec.CommandContext(ctx, "uv", args...)
	uv.Env = append(os.Environ(), "PYTHONHASHSEED=0")
	output, err := uv.CombinedOutput()
	if errors.Is(err, exec.ErrNotFound) {
		return errors.New("uv builds environments, and is not on this machine's PATH; install it with `pip install uv`")
	} else if err != nil {
		return fmt.Errorf("uv %s: %w\n%s", args[0], err, strings.TrimSpace(string(output)))
	}
	return nil
}

func environmentListVerb() *cobra.Command {
	cmd := &cobra.Command{Use: "list", Short: "List the environments, and the functions that run in each", Args: cobra.NoArgs}
	return withSession(cmd, func(ctx context.Context, s *session, _ []string) error {
		all, err := environmentsOf(s).List(ctx)
		if err != nil {
			return err
		}
		return list(s, all, []string{"ENVIRONMENT", "OWNER", "PYTHON", "BYTES", "FUNCTIONS"}, func(e *api.Environment) [][]string {
			return [][]string{{e.Name, e.Owner, e.Python, size(e.Bytes), strings.Join(e.Functions, ", ")}}
		})
	})
}

func environmentRemoveVerb() *cobra.Command {
	cmd := &cobra.Command{Use: "remove NAME", Short: "Remove an environment; running jobs keep it until they end", Args: cobra.ExactArgs(1)}
	force := cmd.Flags().Bool("force", false, "remove it even if functions name it; queries that call those are then refused")
	return withSession(cmd, func(ctx context.Context, s *session, args []string) error {
		removed, err := environmentsOf(s).Remove(ctx, args[0], *force)
		if err != nil {
			return err
		}
		return s.say(removed, "environment %s is removed", removed.Name)
	})
}
