package confine

// This file has the pipelines of a job's shell scripts judged as those of its command line are, and
// those of a script that either gives to eval or to a shell. Installed software is left alone.

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"

	"mvdan.cc/sh/v3/expand"
	"mvdan.cc/sh/v3/syntax"
)

// bashAsSh has the options that make bash treat braces and echo as sh does.
const bashAsSh = "/bin/bash --norc +B -O xpg_echo"

var (
	errNoBash = errors.New("without bash it cannot see a failure in a pipeline or in the background; install /bin/bash on it")
	// shellLine is the first line of a shell script.
	shellLine = regexp.MustCompile(`^#! *\S*/(env +(-S +)?)?(sh|dash|bash)\s`)
	// beforeStatements matches a script's first comments.
	beforeStatements = regexp.MustCompile(`^([ \t\n]|#.*)*`)
	// scriptOption comes before a shell's script, as -c and -ec do.
	scriptOption = regexp.MustCompile(`^-[a-z]*c[a-z]*$`)
	// programName matches no option, number or assignment.
	programName = regexp.MustCompile(`^[a-zA-Z_./][^=]*$`)
	// oneVariable matches a word that is a variable, perhaps with a default, and so can be expanded twice.
	oneVariable   = regexp.MustCompile(`^"?\$(\w+|\{\w+(:?-[\w/]*)?\})"?$`)
	shellVariable = regexp.MustCompile(`(?i)[^a-z](shell|bash|sh)\b`)
	// mayNamePlaceholder matches -I, -i and --replace among the arguments of xargs, and any that are not plainly written.
	mayNamePlaceholder = regexp.MustCompile(`^-\w*[Ii]|^--r|^[^\w/-]`)
	flockTakesValue    = regexp.MustCompile(`^(-[a-zA-Z]*[wE]|--(wait|timeout|conflict-exit-code))$`)
	// launchers run the command that their later arguments make up.
	launchers = []string{"exec", "env", "nice", "timeout", "stdbuf", "setsid", "nohup", "xargs", "find", "time", "flock", "ionice", "taskset", "chrt", "prlimit", "setpriv"}
)

// judgedFiles gives what to write, by path, so that the job's shell scripts are judged.
//
// A script may read its own text, so that stays, line for line. A few commands before its first statement
// change to bash, run the judged copy in its place, and end it. One that needs no bash is edited in place.
// The job's other files are not in the result.
func judgedFiles(files map[string][]byte) map[string]string {
	judged := map[string]string{}
	for name, content := range files {
		text := string(content)
		if !isScript(name, content) {
			continue
		}
		script := judgedScript(text, files)
		if script == text {
			continue
		} else if !needsBash(script) {
			judged[path.Join(workDir, path.Clean("/"+name))] = script
			continue
		}
		first, copied := len(beforeStatements.FindString(text)), fmt.Sprint(copyPrefix, len(judged))
		judged[copied] = script
		judged[path.Join(workDir, path.Clean("/"+name))] = text[:first] + fmt.Sprintf(`[ -n "${BASH_VERSION-}" ] || exec %s ${-:+-$-} "$0" "$@"; `+
			`eval "$(<%s)"; braid_status=$?; [ "${BASH_SOURCE-}" = "$0" ] || return "$braid_status"; [ -z "${braid_jobs[*]-}" ] || braid_ended || :; exit "$braid_status"; `, bashAsSh, copied) + text[first:]
	}
	return judged
}

// judgedScript is withJudges for a script, which a shell reads only as far as it runs it. What follows the part
// that can be parsed is usually data, or another language. If the shell gets there after all, the command fails.
func judgedScript(text string, files map[string][]byte) string {
	return judgedText(text, files, os.Getenv(callerVariable) == unheeded.String())
}

// judgedText is judgedScript for a text that may be run by a call whose heed matters. Only a script that is judged late can ask its environment.
func judgedText(text string, files map[string][]byte, isNested bool) string {
	end := len(text)
	file, err := parse(text)
	for err != nil {
		if failure, ok := errors.AsType[syntax.ParseError](err); ok {
			end = min(end, int(failure.Pos.Offset())+1)
		}
		end = strings.LastIndexByte(text[:end-1], '\n') + 1
		if file, err = parse(text[:end]); err == nil && strings.HasSuffix(text[:end], "\\\n") {
			err = errors.New("the line goes on")
		}
	}
	if i := slices.IndexFunc(file.Stmts, endsShell); i >= 0 && i+1 < len(file.Stmts) { // what follows is never run, and may be data
		next := int(file.Stmts[i+1].Pos().Offset())
		if _, err := parse(text[:next]); err == nil {
			end = next
		}
	}
	script, _ := withJudges(text[:end], files, isNested) // it has been parsed
	rest := text[end:]
	if slices.ContainsFunc(file.Stmts, endsShell) || !slices.ContainsFunc(signs, func(sign string) bool { return strings.Contains(rest, sign) }) {
		return script + rest
	}
	return script + fmt.Sprintf("echo 'braid cannot parse a script from its line %d on, and so cannot check its pipelines; correct or simplify it there' >&2; "+
		"echo 2 >> %s; exit 2\n", 1+strings.Count(text[:end], "\n"), verdictFile)
}

// endsShell reports whether a statement is an exit, or an exec of a program.
func endsShell(s *syntax.Stmt) bool {
	call, ok := s.Cmd.(*syntax.CallExpr)
	if !ok || len(call.Args) == 0 || s.Background {
		return false
	}
	name, _ := constant(call.Args[0])
	return name == "exit" || name == "exec" && len(call.Args) > 1
}

func isShell(name string) bool {
	return slices.Contains([]string{"sh", "dash", "bash"}, path.Base(name))
}

func isScript(name string, text []byte) bool {
	return shellLine.Match(text) || path.Ext(name) == ".sh" && !bytes.HasPrefix(text, []byte("#!"))
}

// judgeScriptIn judges the script that a statement runs: now if that is known, and otherwise when it is.
func (j *judging) judgeScriptIn(s *syntax.Stmt) {
	call, ok := s.Cmd.(*syntax.CallExpr)
	if !ok || len(call.Args) == 0 {
		return
	}
	args := call.Args
	if name := args[0].Lit(); len(args) > 1 && (name == "builtin" || name == "command") && !strings.HasPrefix(args[1].Lit(), "-") {
		args = args[1:]
	}
	name, _ := constant(args[0])
	shell, isFunction := shellIn(args), slices.Contains(j.functions, name) && len(args) == len(call.Args)
	if name == "eval" && len(args) > 1 && !isFunction {
		j.judgeEval(s, args)
		return
	}
	if isFunction || shell >= 0 || j.mayEndInPipeline(args) || j.isNested && j.mayBeTestedFunction(s, name) {
		j.tellCallee(s, call.Args[0])
	}
	switch {
	case isFunction:
		j.judgeWrapped(args)
	case (name == "." || name == "source") && len(args) > 1:
		if !j.isSettled(args[1]) {
			j.enclose(args[1].Pos().Offset(), args[1].End().Offset(), `"$(`+lateJudge+" sourced ", `)"`)
		} else if j.sourcesBash(args[1]) {
			j.enclose(args[1].Pos().Offset(), args[1].End().Offset(), "", "")
		}
	case shell >= 0:
		j.judgeShell(args[shell:], !j.fillsIn(args[:shell], args[shell:]))
	case flockOption(args) != nil:
		j.judgeLocked(flockOption(args), args[len(args)-1])
	case j.variableShellIn(args) != nil:
		word := j.variableShellIn(args)
		j.enclose(word.Pos().Offset(), word.End().Offset(), "$(braid_shell "+j.written(word)+") ", "")
	case j.mayBeUnjudged(name):
		j.enclose(args[0].Pos().Offset(), args[0].End().Offset(), lateJudge+" run ", "")
		fallthrough
	default:
		j.judgeWrapped(args)
	}
}

// judgeWrapped is for a program that is not known to be a launcher, as in retry sh -c 'a | b'. Its arguments
// may be anything, so they are changed only if they spell out a shell and a script with something to judge.
func (j *judging) judgeWrapped(args []*syntax.Word) {
	words := programsIn(args)
	if slices.Contains(questions, words[0]) || slices.Contains(trivial, words[0]) {
		return
	}
	for i := 1; i+2 < len(args); i++ {
		if isShell(words[i]) && scriptOption.MatchString(words[i+1]) {
			if text, _ := constant(args[i+2]); judgedText(text, j.files, false) == text {
				return
			}
			if _, changed := j.judgeWord(args[i+2], true, ""); changed && words[i] != "bash" {
				j.replace(args[i], lateSh)
			}
			return
		}
	}
}

// programsIn gives a call's constant words, without the folders of those that may name programs.
func programsIn(args []*syntax.Word) []string {
	words := make([]string, len(args))
	for i, arg := range args {
		if words[i], _ = constant(arg); programName.MatchString(words[i]) {
			words[i] = path.Base(words[i])
		}
	}
	return words
}

// flockOption finds the -c with which flock starts a shell by itself. It comes just after the lock's file.
func flockOption(args []*syntax.Word) *syntax.Word {
	words := programsIn(args)
	if rest := afterLock(words); words[0] == "flock" && len(rest) == 2 && (rest[0] == "-c" || rest[0] == "--command") {
		return args[len(args)-2]
	}
	return nil
}

// judgeLocked takes flock's -c and its script, which runs in sh unless the environment's SHELL names another shell.
func (j *judging) judgeLocked(option, script *syntax.Word) {
	if strings.Contains(j.command, "SHELL=") {
		j.replace(option, `/bin/sh -c 'exec `+lateShell+` "${SHELL:-sh}" -c "$0"'`)
	} else if known, changed := j.judgeWord(script, true, ""); changed {
		j.replace(option, lateSh+" -c")
	} else if !known {
		j.replace(option, lateShell+" sh -c")
	}
}

// afterLock leaves out flock, its options and its file, since that looks like a program. The file may be a variable, which is "" here.
func afterLock(words []string) []string {
	file := slices.Index(words, "flock") + 1
	if file == 0 || slices.ContainsFunc(words[:file], isOtherProgram) {
		return words
	}
	for ; file < len(words) && strings.HasPrefix(words[file], "-"); file++ {
		if flockTakesValue.MatchString(words[file]) {
			file++
		}
	}
	return words[min(file+1, len(words)):]
}

// shellIn gives the place of the shell that a call starts, or -1. A launcher's other arguments can have a shell's name too, as in xargs grep sh.
func shellIn(args []*syntax.Word) int {
	words := programsIn(args)
	shell := slices.IndexFunc(words, func(word string) bool { return isShell(word) && !strings.Contains(word, "=") })
	if shell <= 0 {
		return shell
	}
	isFirst := words[0] != "find" && !slices.ContainsFunc(afterLock(words[:shell]), isOtherProgram)
	if slices.Contains(launchers, words[0]) && (isFirst || words[shell-1] == "-exec" || shell+1 < len(words) && scriptOption.MatchString(words[shell+1])) {
		return shell
	}
	return -1
}

func isOtherProgram(word string) bool {
	return programName.MatchString(word) && !slices.Contains(launchers, word)
}

// variableShellIn gives the variable that names a call's program, if its name or the option after it suggests a shell.
// To ask about every such program would cost a process for each call.
func (j *judging) variableShellIn(args []*syntax.Word) *syntax.Word {
	words := programsIn(args)
	for i, arg := range args {
		written := j.written(arg)
		if oneVariable.MatchString(written) && (shellVariable.MatchString(written) || i+1 < len(args) && scriptOption.MatchString(args[i+1].Lit())) {
			return arg
		}
		if word := words[i]; slices.ContainsFunc(afterLock(words[:i+1]), isOtherProgram) || word == "find" || i == 0 && !slices.Contains(launchers, word) {
			break
		}
	}
	return nil
}

// fillsIn reports whether the launchers before a shell may replace a placeholder in its script, which is then not known until it runs.
func (j *judging) fillsIn(before, shell []*syntax.Word) bool {
	has := func(words []*syntax.Word, test func(string) bool) bool {
		return slices.ContainsFunc(words, func(word *syntax.Word) bool { return test(j.written(word)) })
	}
	if slices.Contains(programsIn(before), "find") {
		return has(shell[:min(3, len(shell))], func(word string) bool { return strings.Contains(word, "{}") }) || len(shell) > 1 && !scriptOption.MatchString(shell[1].Lit())
	}
	return slices.Contains(programsIn(before), "xargs") && has(before, mayNamePlaceholder.MatchString)
}

func (j *judging) written(word *syntax.Word) string {
	return j.command[word.Pos().Offset():word.End().Offset()]
}

// isSettled reports whether a word names one of the job's shell scripts, which are judged already, or an installed one.
func (j *judging) isSettled(word *syntax.Word) bool {
	name, _ := constant(word)
	text, isJobs := j.files[jobsName(name)]
	return isJobs && isScript(name, text) || isInstalled(name)
}

func jobsName(name string) string { return strings.TrimPrefix(path.Clean(name), workDir+"/") }

// mayBeUnjudged reports whether a command's name may be that of a script which the job has written, or that has no sign of being one.
func (j *judging) mayBeUnjudged(name string) bool {
	if text, isJobs := j.files[jobsName(name)]; isJobs {
		return !isScript(name, text) && !bytes.HasPrefix(text, []byte("#!")) && !bytes.ContainsRune(text, 0) && len(text) > 0
	}
	return !isInstalled(name) && !strings.HasPrefix(name, "/dev/") && (strings.Contains(name, "/") || path.Ext(name) == ".sh")
}

func (j *judging) judgeEval(s *syntax.Stmt, args []*syntax.Word) {
	first := s.Cmd.(*syntax.CallExpr).Args[0]
	if known, _ := j.judgeWord(args[1], len(args) == 2, prelude); known {
		j.tellCallee(s, first)
		return
	}
	from, to := args[1].Pos().Offset(), args[len(args)-1].End().Offset()
	if startOf(s) == args[0].Pos().Offset() && from >= j.noSemicolonsBefore && (len(s.Redirs) == 0 || s.Redirs[0].Pos().Offset() >= to) {
		j.enclose(startOf(s), to, "{ ", " && :; "+callerVariable+"=${braid_tested:-"+j.callHeed[s].String()+`} eval "$braid_text"; }`)
		j.replace(args[0], "braid_prepare")
	} else { // this can stand anywhere, but starts a process
		j.tellCallee(s, first)
		j.enclose(from, to, `"$(braid_prepare `, ` && :; printf %s "$braid_text")"`)
	}
}

// judgeShell takes a shell and its arguments.
func (j *judging) judgeShell(args []*syntax.Word, asWritten bool) {
	if len(args) > 1 && j.isSettled(args[1]) {
		return
	}
	option := slices.IndexFunc(args, func(w *syntax.Word) bool { return scriptOption.MatchString(w.Lit()) })
	if option > 0 && option+1 < len(args) {
		if known, changed := j.judgeWord(args[option+1], asWritten, ""); known {
			if name, _ := constant(args[0]); changed && path.Base(name) != "bash" {
				j.replace(args[0], bashAsSh)
			}
			return
		}
	}
	j.enclose(args[0].Pos().Offset(), args[0].End().Offset(), lateShell+" ", "")
}

// constant gives the text of a word that is the same whenever it is expanded.
func constant(word *syntax.Word) (text string, ok bool) {
	ok = true
	syntax.Walk(word, func(node syntax.Node) bool {
		switch node.(type) {
		case nil, *syntax.Word, *syntax.Lit, *syntax.SglQuoted, *syntax.DblQuoted:
		default:
			ok = false
		}
		return ok
	})
	if !ok {
		return "", false
	}
	fields, err := expand.Fields(nil, word)
	if err != nil || len(fields) != 1 {
		return "", false
	}
	return fields[0], true
}

// judgeWord reports whether the word is a whole script that is known now, and whether that had something to judge.
// It leaves out the definitions that the script's shell has already, since making them again would reset $?.
func (j *judging) judgeWord(word *syntax.Word, whole bool, defined string) (known, changed bool) {
	written := j.written(word)
	text, ok := constant(word)
	if !ok || !whole || masked(written) != written || word.Pos().Offset() < j.noQuotingBefore {
		return false, false
	}
	script := judgedText(text, j.files, j.heedMatters)
	if script == text {
		return true, false
	} else if !needsBash(script) {
		j.replace(word, "'"+strings.ReplaceAll(script, "'", `'\''`)+"'")
		j.edits[len(j.edits)-1].need = anyShell
		return true, false
	}
	quoted, err := syntax.Quote(strings.TrimPrefix(script, defined), syntax.LangBash)
	if err == nil {
		j.replace(word, quoted)
	}
	return err == nil, err == nil
}
