package confine

// This file has the pipelines of a job's shell scripts judged as those of its command line are, and
// those of a script that is written out as an argument of eval or sh -c. Installed software is left alone.

import (
	"errors"
	"fmt"
	"path"
	"regexp"
	"slices"

	"mvdan.cc/sh/v3/expand"
	"mvdan.cc/sh/v3/syntax"
)

// bashAsSh has the options that make bash treat braces and echo as sh does.
const bashAsSh = "/bin/bash --norc +B -O xpg_echo"

var (
	errNoBash = errors.New("without bash it cannot see a failure in a pipeline or in the background; install /bin/bash on it")
	// shellLine is the first line of a shell script.
	shellLine = regexp.MustCompile(`^#! *\S*/(env +(-S +)?)?(sh|dash|bash)\s`)
	// scriptOption comes before a shell's script, as -c and -ec do.
	scriptOption = regexp.MustCompile(`^-[a-z]*c[a-z]*$`)
	// launchers run the command that their later arguments make up.
	launchers = []string{"exec", "command", "env", "nice", "timeout", "stdbuf"}
)

// judgedFiles gives what to write, by path, so that the job's shell scripts are judged.
//
// A script may read its own text, so that stays, line for line. A few commands before its first statement
// change to bash, run the judged copy in its place, and end it. The job's other files are not in the result.
func judgedFiles(files map[string][]byte) map[string]string {
	judged := map[string]string{}
	for name, content := range files {
		text := string(content)
		if !shellLine.MatchString(text) && (path.Ext(name) != ".sh" || len(text) < 2 || text[:2] == "#!") {
			continue
		}
		script, err := withJudges(text, files)
		if err != nil || script == text { // if it is not all shell, it has data or another language after an exit
			continue
		}
		file, _ := parse(text) // it has been parsed before
		first, copied := file.Stmts[0].Pos().Offset(), fmt.Sprint("/dev/.judged", len(judged))
		judged[copied] = script
		judged[path.Join(workDir, path.Clean("/"+name))] = text[:first] + fmt.Sprintf(`[ -n "${BASH_VERSION-}" ] || exec %s ${-:+-$-} "$0" "$@"; `+
			`eval "$(<%s)"; braid_status=$?; [ "${BASH_SOURCE-}" = "$0" ] || return "$braid_status"; exit "$braid_status"; `, bashAsSh, copied) + text[first:]
	}
	return judged
}

// judgeScriptIn judges the script that a call hands to eval or to a shell, if that is known before it runs.
func (j *judging) judgeScriptIn(call *syntax.CallExpr) {
	if len(call.Args) == 2 && call.Args[0].Lit() == "eval" {
		j.judgeWord(call.Args[1])
		return
	}
	shell := slices.IndexFunc(call.Args, func(w *syntax.Word) bool { return slices.Contains([]string{"sh", "dash", "bash"}, path.Base(w.Lit())) })
	if shell < 0 || shell > 0 && !slices.Contains(launchers, call.Args[0].Lit()) {
		return
	}
	option := slices.IndexFunc(call.Args[shell:], func(w *syntax.Word) bool { return scriptOption.MatchString(w.Lit()) })
	if script := shell + option + 1; option > 0 && script < len(call.Args) && j.judgeWord(call.Args[script]) && path.Base(call.Args[shell].Lit()) != "bash" {
		j.replace(call.Args[shell], bashAsSh)
	}
}

// judgeWord reports whether the word was a script with something to judge.
func (j *judging) judgeWord(word *syntax.Word) bool {
	written := j.command[word.Pos().Offset():word.End().Offset()]
	constant := masked(written) == written
	syntax.Walk(word, func(node syntax.Node) bool {
		switch node.(type) {
		case nil, *syntax.Word, *syntax.Lit, *syntax.SglQuoted, *syntax.DblQuoted:
		default:
			constant = false
		}
		return constant
	})
	if !constant {
		return false
	}
	text, err := expand.Fields(nil, word)
	if err != nil || len(text) != 1 {
		return false
	}
	script, err := withJudges(text[0], j.files)
	if err != nil || script == text[0] { // the shell will report its syntax
		return false
	}
	quoted, err := syntax.Quote(script, syntax.LangBash)
	if err != nil {
		return false
	}
	j.replace(word, quoted)
	return true
}
