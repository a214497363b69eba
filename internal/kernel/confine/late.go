package confine

// This file judges shell text that is known only once the command runs, such as that of eval "$line", or a script
// that the command writes. The call is rewritten so that the text first goes through braid's own program, which
// is shown inside the box for that. It runs there as any of the command's processes does, under the same limits.

import (
	"bufio"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
	"mvdan.cc/sh/v3/syntax"
)

const (
	// lateJudge is braid's program. Its first argument is "text", "sourced", "shell" or "run".
	lateJudge = "/dev/.judge"
	// lateShell takes a shell and its arguments.
	lateShell = "/dev/.shell"
	// lateSh is bashAsSh in one word, for a program that may count its arguments.
	lateSh = "/dev/.sh"
	// copyPrefix begins the path of a script's judged copy.
	copyPrefix = "/dev/.judged"
)

// signs are in any text that has something to judge.
var signs = []string{"|", "&", "<(", ">(", "eval", "source", "sh ", "sh\n", ". ", "./"}

const (
	// signPatterns are bash's patterns for those signs, in a text with a space at each end. Braid's program takes 15 ms
	// to start, so other text is not given to it. They pass over &&, ||, 2>&1 and the ends of words, which loops often have.
	signPatterns = `*[!\|]\|[!\|]*|*[!\&\<\>]\&[!\&]*|*\\[\|\&]*|*[\<\>]\(*|*eval*|*source*|*./*|*[![:alnum:]].[[:space:]]*|` +
		`*[![:alnum:]]sh[![:alnum:]]*|*[bd]ash[![:alnum:]]*|*[\$\{]SH*|*BASH*`

	// testPatterns are for text that may test a status. If it is not judged, nothing tells its calls so, and all are taken as tested.
	testPatterns = `*\|\|*|*\&\&*|*\$\?*|*[![:alnum:]]if[[:space:]]*|*elif[[:space:]]*|*while[[:space:]]*|*until[[:space:]]*|*!\ *`

	// braid_prepare puts the judged form of eval's arguments in braid_text. It keeps the status, which that text may read.
	// braid_shell prints lateShell if its argument names a shell, and keeps the status too.
	// The functions are exported, since one of the command's own that calls them may be.
	prelude = judge + backgroundJudge + `braid_prepare() {
	local status=$? IFS=' '
	[ "${1-}" != -- ] || shift
	braid_text="$*" braid_tested=
	case " $braid_text " in
	" ${braid_given-} ") braid_text=${braid_made-} ;;
	` + signPatterns + `)
		braid_text=$(` + callerVariable + `=unheeded ` + lateJudge + ` text <<< "$*") || braid_judge unheeded 0 2 2
		braid_given="$*" braid_made=$braid_text ;;
	` + testPatterns + `) braid_tested=heeded
	esac
	return "$status"
}
braid_shell() {
	local status=$?
	case /${1-} in */sh|*/dash|*/bash) echo ` + lateShell + `; esac
	return "$status"
}
export -f braid_judge braid_prepare braid_shell
`

	lateShellScript = `#!/bin/bash
[ "${2-}" != -c ] || case " ${3-} " in ` + signPatterns + `) ;; ` + testPatterns + `) ` + callerVariable + `=heeded exec "$@" ;; *) exec "$@"; esac
shopt -s execfail
exec ` + lateJudge + ` shell "$@"
echo 2 >> ` + verdictFile + `
exit 2
`
)

// judgeLate does what lateJudge is asked to. It fails the command if it cannot, even if the caller ignores its status.
func judgeLate(verb string, args []string) {
	var err error
	switch verb {
	case "text":
		var text []byte
		if text, err = io.ReadAll(os.Stdin); err == nil {
			_, err = os.Stdout.WriteString(strings.TrimPrefix(judgedScript(string(text), filesAtHand()), prelude))
		}
	case "sourced":
		var copied string
		copied, err = judgedCopy(args[0])
		fmt.Print(copied)
	case "shell":
		err = runShell(args)
	case "run":
		err = runFile(args)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "braid cannot check this script's pipelines:", err)
		_ = os.WriteFile(verdictFile, []byte("2\n"), 0o666) // the status says so too
		os.Exit(2)
	}
	os.Exit(0)
}

// filesAtHand has the names of the files that hide installed programs.
func filesAtHand() map[string][]byte {
	files := map[string][]byte{}
	for _, name := range questions {
		if _, err := os.Stat(filepath.Join(workDir, name)); err == nil {
			files[name] = nil
		}
	}
	return files
}

func isInstalled(path string) bool {
	return slices.ContainsFunc(software, func(dir string) bool { return strings.HasPrefix(path, dir+"/") })
}

// judgedCopy gives the path to read in place of a script's. That is its own if it is judged, or needs no judging.
func judgedCopy(name string) (string, error) {
	path := name
	if _, err := os.Stat(path); err != nil {
		path, _ = exec.LookPath(name)
	}
	info, err := os.Stat(path)
	if err != nil || info.IsDir() || isInstalled(path) {
		return name, nil // the shell will say what is wrong with it
	}
	text, err := os.ReadFile(path)
	if err != nil {
		return "", err
	}
	script := string(text)
	if !strings.Contains(script, copyPrefix) {
		script = judgedScript(script, filesAtHand())
	}
	if script == string(text) && info.Mode().IsRegular() { // a pipe cannot be read again
		return name, nil
	}
	if script, err = knowingItsPath(script, path); err != nil {
		return "", fmt.Errorf("%s reads BASH_SOURCE, and %w; send it with --file, under a name that ends in .sh", name, err)
	}
	return saved(script)
}

// knowingItsPath has a script's copy read another variable in place of BASH_SOURCE, by which
// scripts find the files beside them. That one would name the copy, and cannot be set.
func knowingItsPath(script, path string) (string, error) {
	const source = "BASH_SOURCE"
	if !strings.Contains(script, source) {
		return script, nil
	}
	file, err := parse(script)
	if err != nil {
		return "", fmt.Errorf("cannot be parsed: %w", err)
	}
	variable := fmt.Sprintf("braid_source_%.8x", sha256.Sum256([]byte(path)))
	j := judging{command: script}
	syntax.Walk(file, func(node syntax.Node) bool {
		if read, ok := node.(*syntax.ParamExp); ok && read.Param != nil && read.Param.Value == source {
			j.replace(read.Param, variable)
		}
		return true
	})
	quoted, err := syntax.Quote(path, syntax.LangBash)
	return fmt.Sprintf(`%s=(%s "${%s[@]:1}"); `, variable, quoted, source) + j.edited(file), err
}

// saved names a copy by its text, so that a script which is run for each line takes its room once.
func saved(script string) (string, error) {
	path := fmt.Sprintf("%s-%x", copyPrefix, sha256.Sum256([]byte(script)))
	draft := fmt.Sprint(path, ".", os.Getpid())
	return path, errors.Join(os.WriteFile(draft, []byte(script), 0o666), os.Rename(draft, path))
}

// runShell becomes a shell with its arguments, which runs the judged form of its script.
func runShell(args []string) error {
	operand, letters := 1, ""
	for ; operand < len(args) && strings.IndexAny(args[operand], "-+") == 0; operand++ {
		if option := args[operand]; option == "--version" || option == "--help" {
			return replaceWith(args)
		} else if !strings.HasPrefix(option, "--") {
			letters += option
			operand += strings.Count(strings.ToLower(option), "o") // each takes a value
		}
	}
	operand = min(operand, len(args))
	bash, options, rest := strings.Fields(bashAsSh), args[1:operand], args[operand:]
	if filepath.Base(args[0]) == "bash" {
		bash = args[:1]
	}
	switch {
	case strings.Contains(letters, "c"):
		if len(rest) > 0 {
			if script := judgedScript(rest[0], filesAtHand()); needsBash(script) {
				args = slices.Concat(bash, options, []string{script}, rest[1:])
			} else {
				rest[0] = script
			}
		}
	case strings.Contains(letters, "s") || len(rest) == 0:
		if judged, err := judgeStdin(); err != nil {
			return err
		} else if judged {
			args = slices.Concat(bash, options, rest)
		}
	default:
		if copied, err := judgedCopy(rest[0]); err != nil {
			return err
		} else if copied != rest[0] {
			options = slices.DeleteFunc(options, func(option string) bool { return option == "--" || option == "-" })
			read := "<"
			if text, err := os.ReadFile(copied); err == nil && !needsBash(string(text)) && !strings.Contains(string(text), "BASH_SOURCE") {
				bash, read = args[:1], "/bin/cat "
			}
			args = slices.Concat(bash, options, []string{"-c", `eval "$(` + read + copied + `)"`}, rest)
		}
	}
	return replaceWith(args)
}

// judgeStdin puts the judged form of the standard input in its place, and reports whether that needs bash.
func judgeStdin() (bool, error) {
	text, err := io.ReadAll(os.Stdin)
	if err != nil {
		return false, err
	}
	file, err := os.CreateTemp("/dev", ".input")
	if err != nil {
		return false, err
	}
	defer file.Close()
	script := judgedScript(string(text), filesAtHand())
	_, err = file.WriteAt([]byte(script), 0)
	return needsBash(script), errors.Join(err, os.Remove(file.Name()), unix.Dup2(int(file.Fd()), 0))
}

// runFile becomes a program that may be a shell script. A file that the kernel cannot start is one, as it is to a shell.
func runFile(args []string) error {
	if path, err := exec.LookPath(args[0]); err == nil {
		if file, err := os.Open(path); err == nil {
			first, _ := bufio.NewReader(file).ReadSlice('\n') // a program has no such line
			if file.Close(); shellLine.Match(first) {
				words := strings.Fields(string(first[2:]))
				return runShell(slices.Concat(words[max(0, slices.IndexFunc(words, isShell)):], []string{path}, args[1:]))
			}
		}
	}
	err := replaceWith(args)
	if errors.Is(err, syscall.ENOEXEC) {
		return runShell(append([]string{"sh"}, args...))
	}
	return err
}

// replaceWith becomes a program. If there is none to run, it ends as a shell does, since the script may be testing for that.
func replaceWith(args []string) error {
	variables := os.Environ()
	if _, set := os.LookupEnv("PATH"); !set { // as after env -i
		_ = os.Setenv("PATH", "/bin:/usr/bin") // the name is valid
	}
	path, err := exec.LookPath(args[0])
	if err == nil || errors.Is(err, exec.ErrDot) {
		return syscall.Exec(path, args, variables)
	}
	status, reason := 127, "No such file or directory"
	if errors.Is(err, fs.ErrPermission) {
		status, reason = 126, "Permission denied"
	}
	fmt.Fprintf(os.Stderr, "%s: %s\n", args[0], reason)
	os.Exit(status)
	return nil
}
