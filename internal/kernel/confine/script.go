package confine

// This file makes a shell fail where it would go on with rows missing.
//
// A shell reports only the last command of a pipeline, and forgets even that at the next command. The option pipefail
// does not mend this: it also fails `yes | head -1 && next`, and nothing looks at it before a semicolon. So the command
// line is parsed, and a call of the function judge is put after each pipeline, wherever that stands. A command in the
// background or in a process substitution is judged too, since the shell never reports those.

import (
	"fmt"
	"strings"

	"mvdan.cc/sh/v3/syntax"
)

// verdictFile takes the status of a command that failed, since a subshell cannot end its parents.
const verdictFile = "/dev/.failed"

// judge takes "heeded" or "unheeded", a pipeline's status, and those of its commands. It passes on the status unless
// a command has failed unnoticed. SIGPIPE, which gives 141, is no failure: the next command, such as head, had read enough.
const judge = `braid_judge() {
	local heed=$1 status=$2 each
	shift 2
	braid_statuses=("$@")
	if [ "$heed" = unheeded ] || [ "$status" = 0 ]; then
		for each; do
			if [ "$each" != 0 ] && [ "$each" != 141 ]; then
				echo "$each" >> ` + verdictFile + `
				exit "$each"
			fi
		done
	fi
	return "$status"
}
`

// withJudges gives a bash script that does what the command does, and calls judge.
func withJudges(command string) (string, error) {
	file, err := parse(command)
	if err != nil {
		return "", err
	}
	j := judging{heeded: map[*syntax.Stmt]bool{}, command: command}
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
		}
		return true
	})
	inner := map[*syntax.Stmt]bool{} // a | b | c is parsed as two pipelines, one inside the other
	for _, s := range statements {
		if commands := countCommands(s, inner); commands > 1 && !inner[s] {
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
	// heeded has the statements whose failure the script acts on, as it does on a condition's.
	heeded  map[*syntax.Stmt]bool
	changed bool
}

// noteHeeded must see a node before those inside it.
func (j *judging) noteHeeded(node syntax.Node) {
	heedLast := func(list ...*syntax.Stmt) {
		if len(list) > 0 {
			j.heeded[list[len(list)-1]] = true
		}
	}
	switch n := node.(type) {
	case *syntax.IfClause:
		heedLast(n.Cond...)
	case *syntax.WhileClause:
		heedLast(n.Cond...)
	case *syntax.FuncDecl: // its status is its caller's business
		heedLast(n.Body)
	case *syntax.BinaryCmd:
		if !isPipe(n) {
			heedLast(n.X)
		}
	case *syntax.Stmt:
		if j.heeded[n] = j.heeded[n] || n.Negated; !j.heeded[n] {
			return
		}
		switch c := n.Cmd.(type) { // its status is that of the last statement in it
		case *syntax.Block:
			heedLast(c.Stmts...)
		case *syntax.Subshell:
			heedLast(c.Stmts...)
		case *syntax.BinaryCmd:
			heedLast(c.Y)
		case *syntax.CallExpr, *syntax.TestClause:
			syntax.Walk(c, func(inside syntax.Node) bool {
				if substitution, ok := inside.(*syntax.CmdSubst); ok {
					heedLast(substitution.Stmts...)
				}
				return true
			})
		}
	}
}

func isPipe(c *syntax.BinaryCmd) bool { return c.Op == syntax.Pipe || c.Op == syntax.PipeAll }

// countCommands gives the length of the pipeline that a statement is, and notes the statements that make it up.
func countCommands(s *syntax.Stmt, inner map[*syntax.Stmt]bool) int {
	pipe, ok := s.Cmd.(*syntax.BinaryCmd)
	if !ok || !isPipe(pipe) {
		return 1
	}
	inner[pipe.X], inner[pipe.Y] = true, true
	return countCommands(pipe.X, inner) + countCommands(pipe.Y, inner)
}

// judged gives a block that runs a pipeline of so many commands, and then judge.
func (j *judging) judged(s *syntax.Stmt, commands int, heeded bool) syntax.Command {
	j.changed = true
	call := `braid_judge unheeded $? "${PIPESTATUS[@]}"`
	if heeded {
		call = `braid_judge heeded $? "${PIPESTATUS[@]}"`
	}
	if strings.Contains(j.command, "PIPESTATUS") { // which the call has overwritten
		exits := make([]string, commands)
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
	trap, _ := parse(`trap 'braid_judge unheeded $? $?' EXIT`) // it is this function's own text
	return append(trap.Stmts, &syntax.Stmt{Cmd: &syntax.Subshell{Stmts: list}})
}
