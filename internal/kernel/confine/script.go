package confine

// This file makes a shell fail where it would go on with rows missing.
//
// A shell reports only the last command of a pipeline, and forgets even that at the next command. The option pipefail
// does not mend this: it also fails `yes | head -1 && next`, and nothing looks at it before a semicolon. So the command
// line is parsed, and a call of the function judge is put after each pipeline, wherever that stands. A command in the
// background or in a process substitution is judged too, since the shell never reports those. nested.go does the same
// for the scripts that the line runs.

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"mvdan.cc/sh/v3/syntax"
)

// verdictFile takes the status of a command that failed, since a subshell cannot end its parents.
const verdictFile = "/dev/.failed"

// judge takes "heeded" or "unheeded", a digit for each command of a pipeline with the highest status that is no failure,
// the pipeline's status, and those of its commands. It passes on the status unless a command has failed unnoticed.
// SIGPIPE, which gives 141, is no failure: the next command, such as head, had read enough.
const judge = `braid_judge() {
	local heed=$1 allowed=$2 status=$3 each
	shift 3
	braid_statuses=("$@")
	if [ "$heed" = unheeded ] || [ "$status" -le "${allowed: -1}" ]; then
		for each; do
			if [ "$each" -gt "${allowed::1}" ] && [ "$each" != 141 ]; then
				echo "$each" >> ` + verdictFile + `
				exit "$each"
			fi
			allowed=${allowed:1}
		done
	fi
	return "$status"
}
`

// withJudges gives a bash script that does what the command does, and calls judge. If there is nothing to
// judge, it is the command itself. The files are the job's. The status of the last statement is left to the caller.
func withJudges(command string, files map[string][]byte) (string, error) {
	file, err := parse(command)
	if err != nil {
		return "", err
	}
	j := judging{heeded: map[*syntax.Stmt]bool{}, command: command, files: files}
	j.heedLast(file.Stmts...)
	var statements []*syntax.Stmt // each before those inside it
	syntax.Walk(file, func(node syntax.Node) bool {
		if s, ok := node.(*syntax.Stmt); ok {
			statements = append(statements, s)
		}
		j.noteHeeded(node)
		return true
	})
	syntax.Walk(file, func(node syntax.Node) bool {
		if substitution, ok := node.(*syntax.ProcSubst); ok && len(substitution.Stmts) > 0 {
			substitution.Stmts = j.judgedAtExit(substitution.Stmts...)
		} else if call, ok := node.(*syntax.CallExpr); ok {
			j.judgeScriptIn(call)
		}
		return true
	})
	inner := map[*syntax.Stmt]bool{} // a | b | c is parsed as two pipelines, one inside the other
	for _, s := range statements {
		if commands := commandsOf(s, inner); len(commands) > 1 && !inner[s] {
			s.Cmd = j.judged(&syntax.Stmt{Cmd: s.Cmd}, commands, j.heeded[s] && !s.Background)
		}
		if s.Background && s.Cmd != nil && !strings.Contains(command, "$!") { // with that, its author waits for it, or kills it
			s.Cmd, s.Negated = &syntax.Block{Stmts: j.judgedAtExit(&syntax.Stmt{Cmd: s.Cmd, Negated: s.Negated})}, false
		}
	}
	if !j.changed {
		return command, nil
	}
	var script strings.Builder
	script.WriteString(judge)
	err = syntax.NewPrinter().Print(&script, file)
	return script.String(), err
}

func parse(script string) (*syntax.File, error) {
	return syntax.NewParser(syntax.Variant(syntax.LangBash)).Parse(strings.NewReader(script), "")
}

type judging struct {
	command string
	files   map[string][]byte
	// heeded has the statements whose failure the script acts on, as it does on a condition's.
	heeded  map[*syntax.Stmt]bool
	changed bool
}

func (j *judging) heedLast(list ...*syntax.Stmt) {
	if len(list) > 0 {
		j.heeded[list[len(list)-1]] = true
	}
}

// statusIsRead matches what follows a statement, if the next one saves its status or tests it.
var statusIsRead = regexp.MustCompile(`^[\s;]*(\w+=|case +|(if +)?(\[\[?|test|\(\() *)"?\$(\?|\{\?\})`)

// noteHeeded must see a node before those inside it.
func (j *judging) noteHeeded(node syntax.Node) {
	switch n := node.(type) {
	case *syntax.IfClause:
		j.heedLast(n.Cond...)
	case *syntax.WhileClause:
		j.heedLast(n.Cond...)
	case *syntax.FuncDecl: // its status is its caller's business
		j.heedLast(n.Body)
	case *syntax.BinaryCmd:
		if !isPipe(n) {
			j.heedLast(n.X)
		}
	case *syntax.Stmt:
		if j.heeded[n] = j.heeded[n] || n.Negated || statusIsRead.MatchString(j.command[min(int(n.End().Offset()), len(j.command)):]); !j.heeded[n] {
			return
		}
		switch c := n.Cmd.(type) { // its status is that of the last statement in it
		case *syntax.Block:
			j.heedLast(c.Stmts...)
		case *syntax.Subshell:
			j.heedLast(c.Stmts...)
		case *syntax.BinaryCmd:
			j.heedLast(c.Y)
		case *syntax.CallExpr, *syntax.TestClause:
			if call, ok := c.(*syntax.CallExpr); ok && len(call.Args) > 0 && !slices.Contains(questions, call.Args[0].Lit()) {
				return // unlike an assignment, it drops the status of what it substitutes
			}
			syntax.Walk(c, func(inside syntax.Node) bool {
				if substitution, ok := inside.(*syntax.CmdSubst); ok {
					j.heedLast(substitution.Stmts...)
				}
				return true
			})
		}
	}
}

func isPipe(c *syntax.BinaryCmd) bool { return c.Op == syntax.Pipe || c.Op == syntax.PipeAll }

// commandsOf gives the commands of the pipeline that a statement is, and notes the statements that make it up.
func commandsOf(s *syntax.Stmt, inner map[*syntax.Stmt]bool) []*syntax.Stmt {
	pipe, ok := s.Cmd.(*syntax.BinaryCmd)
	if !ok || !isPipe(pipe) {
		return []*syntax.Stmt{s}
	}
	inner[pipe.X], inner[pipe.Y] = true, true
	return append(commandsOf(pipe.X, inner), commandsOf(pipe.Y, inner)...)
}

var (
	// questions answer "no" with the status 1, and fail with a higher one.
	questions = []string{"grep", "egrep", "fgrep", "test", "[", "expr", "cmp", "diff", "read"}
	// trivial commands go with a question in a loop that filters lines.
	trivial = []string{"echo", "printf", "continue", "break", ":", "true"}
)

// allowed gives the highest status that is no failure of some statements. It is 1 if that can only be the answer to a question.
func (j *judging) allowed(list ...*syntax.Stmt) string {
	asks, mayFail := false, false
	syntax.Walk(&syntax.Block{Stmts: list}, func(node syntax.Node) bool {
		switch n := node.(type) {
		case *syntax.TestClause, *syntax.ArithmCmd:
			asks = true
		case *syntax.Redirect: // a file that is missing gives 1 too
			mayFail = mayFail || n.Op == syntax.RdrIn
		case *syntax.BinaryCmd:
			if isPipe(n) { // it is judged by itself, so only its last command's status gets this far
				answers := j.allowed(n.Y) == "1"
				asks, mayFail = asks || answers, mayFail || !answers
				return false
			}
		case *syntax.CallExpr:
			if len(n.Args) > 0 {
				name := n.Args[0].Lit()
				_, hidden := j.files[name]
				asks = asks || slices.Contains(questions, name)
				mayFail = mayFail || hidden || !slices.Contains(questions, name) && !slices.Contains(trivial, name)
			}
		}
		return true
	})
	if asks && !mayFail {
		return "1"
	}
	return "0"
}

// judged gives a block that runs a pipeline of some commands, and then judge.
func (j *judging) judged(s *syntax.Stmt, commands []*syntax.Stmt, heeded bool) syntax.Command {
	j.changed = true
	call := "braid_judge unheeded "
	if heeded {
		call = "braid_judge heeded "
	}
	for _, command := range commands {
		call += j.allowed(command)
	}
	call += ` $? "${PIPESTATUS[@]}"`
	if strings.Contains(j.command, "PIPESTATUS") { // which the call has overwritten
		exits := make([]string, len(commands))
		for i := range exits {
			exits[i] = fmt.Sprintf(`(exit "${braid_statuses[%d]}")`, i)
		}
		call += "; " + strings.Join(exits, " | ")
	}
	after, _ := parse(call) // it is this function's own text
	return &syntax.Block{Stmts: append([]*syntax.Stmt{s}, after.Stmts...)}
}

// judgedAtExit is for statements that have a shell of their own. A trap sees that end, even by exit or set -e.
func (j *judging) judgedAtExit(list ...*syntax.Stmt) []*syntax.Stmt {
	j.changed = true
	trap, _ := parse(`trap 'braid_judge unheeded ` + j.allowed(list...) + ` $? $?' EXIT`) // it is this function's own text
	return append(trap.Stmts, &syntax.Stmt{Cmd: &syntax.Subshell{Stmts: list}})
}
