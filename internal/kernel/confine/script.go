package confine

// This file makes a shell fail where it would go on with rows missing.
//
// A shell reports only the last command of a pipeline, and forgets even that at the next command. The option pipefail
// does not mend this: it also fails `yes | head -1 && next`, and nothing looks at it before a semicolon. So the command
// line is parsed, and a call of the function judge is put after each pipeline, wherever that stands. A command in the
// background or in a process substitution is judged too, since the shell never reports those. nested.go does the same
// for the scripts that the line runs, and late.go for those that it makes as it runs.
//
// The calls are put into the text as it was written. To print the parsed script again would change the meaning of some,
// such as one with m[a-b], which is arithmetic to the parser and may be a key to bash.

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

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
func withJudges(command string, files map[string][]byte, isNested bool) (string, error) {
	file, err := parse(command)
	if err != nil {
		return "", err
	}
	j := judging{heed: heedsOf(command, file, false), callHeed: heedsOf(command, file, true), command: command, files: files, isNested: isNested}
	j.noteFiles()
	inner := map[*syntax.Stmt]bool{} // a | b | c is parsed as two pipelines, one inside the other
	syntax.Walk(file, func(node syntax.Node) bool {
		switch n := node.(type) {
		case *syntax.CmdSubst:
			j.noteSubstitution(n)
		case *syntax.ProcSubst:
			if j.noteSubstitution(n); len(n.Stmts) > 0 {
				j.judgeAtExit(n.OpPos.Offset()+2, n.Rparen.Offset(), "", n.Stmts...)
			}
		case *syntax.FuncDecl:
			j.functions = append(j.functions, n.Name.Value)
		case *syntax.Stmt:
			j.judgeStatement(n, inner)
		}
		return true
	})
	syntax.Walk(file, func(node syntax.Node) bool {
		if c, ok := node.(*syntax.CmdSubst); ok && c.Backquotes {
			j.noQuotingBefore = max(j.noQuotingBefore, c.End().Offset())
		} else if s, ok := node.(*syntax.Stmt); ok {
			j.judgeScriptIn(s)
			j.judgeWaiting(s)
		}
		return true
	})
	if slices.ContainsFunc(j.edits, func(e edit) bool { return e.need == needsPrelude }) {
		return prelude + j.edited(file), nil
	}
	j.edits = slices.DeleteFunc(j.edits, func(e edit) bool { return e.need == onlyWithPrelude })
	return j.edited(file), nil
}

// needsBash reports whether a judged script can fail the command by itself. One that cannot
// only tells its callees their heed, and stays with its own shell, whose echo differs from bash's.
func needsBash(judged string) bool { return strings.Contains(judged, verdictFile) }

// edited gives the command, which was parsed into the file, with its edits made.
func (j *judging) edited(file *syntax.File) string {
	slices.SortFunc(j.edits, func(a, b edit) int { return cmp.Or(cmp.Compare(a.from, b.from), cmp.Compare(a.rank, b.rank)) })
	var script strings.Builder
	copied, escapes := uint(0), escapesOfBackquotes(file)
	for _, e := range j.edits {
		script.WriteString(j.command[copied:e.from-escapes[e.from]] + e.text)
		copied = e.to - escapes[e.to]
	}
	return script.String() + j.command[copied:]
}

// escapesOfBackquotes gives, by its place, how many backslashes each backquote has before it for being inside others.
func escapesOfBackquotes(file *syntax.File) map[uint]uint {
	escapes := map[uint]uint{}
	var around []*syntax.CmdSubst
	syntax.Walk(file, func(node syntax.Node) bool {
		if c, ok := node.(*syntax.CmdSubst); ok && c.Backquotes {
			around = slices.DeleteFunc(around, func(other *syntax.CmdSubst) bool { return other.Left.After(c.Left) || c.Left.After(other.Right) })
			escapes[c.Left.Offset()], escapes[c.Right.Offset()] = 1<<len(around)-1, 1<<len(around)-1
			around = append(around, c)
		}
		return true
	})
	return escapes
}

func parse(script string) (*syntax.File, error) {
	return syntax.NewParser(syntax.Variant(syntax.LangBash)).Parse(strings.NewReader(masked(script)), "")
}

// masked hides carriage returns and bytes that are not UTF-8. Bash takes them as it does letters, and the parser does not.
func masked(script string) string {
	text := []byte(script)
	for i := 0; i < len(text); {
		letter, size := utf8.DecodeRune(text[i:])
		if letter == '\r' || letter == utf8.RuneError && size == 1 {
			text[i] = '_'
		}
		i += size
	}
	return string(text)
}

// A heed says what becomes of a statement's status.
type heed int

const (
	unheeded heed = iota
	// heeded is for a failure that the script acts on, as it does on a condition's.
	heeded
	// leftToCaller is for the last statement of a function or a script.
	leftToCaller
)

// callerVariable has the heed of the call of the function or script that is running. The node heeds the command line itself.
const callerVariable = "braid_caller"

// String gives judge's first argument.
func (h heed) String() string {
	return [...]string{"unheeded", "heeded", `"${` + callerVariable + `-heeded}"`}[h]
}

type judging struct {
	command string
	files   map[string][]byte
	edits   []edit
	// heed is for pipelines, and callHeed for calls and waits.
	heed, callHeed map[*syntax.Stmt]heed
	// isNested is for text that another script runs, whose functions it may call.
	isNested     bool
	hasCoprocess bool
	// functions has the names that the command defines, which hide any script or shell.
	functions []string
	// library has those that the job's scripts define.
	library []string
	// heedMatters says whether the command or one of the job's scripts may end in a pipeline or a wait.
	heedMatters bool
	// noSemicolonsBefore is the end of the last substitution that was seen to have a here-document.
	noSemicolonsBefore uint
	// noQuotingBefore is the end of the last backquotes that were seen, which would take the backslashes out of a script that is quoted anew.
	noQuotingBefore uint
}

// An edit puts a text in the place of some bytes of the command, or of none. Those at one place go by their ranks.
type edit struct {
	from, to uint
	rank     int
	text     string
	need     need
}

// A need says what an edit asks of the script's shell.
type need int

const (
	needsPrelude need = iota
	// anyShell is for an edit that is plain sh.
	anyShell
	// onlyWithPrelude is for an edit that is left out unless others bring the script to bash.
	onlyWithPrelude
)

// enclose puts texts around a part of the command. It must be called for a part before those inside it.
func (j *judging) enclose(from, to uint, before, after string) {
	rank := len(j.edits) + 1
	j.edits = append(j.edits, edit{from, from, rank, before, needsPrelude}, edit{to, to, -rank, after, needsPrelude})
}

func (j *judging) replace(word syntax.Node, text string) {
	j.edits = append(j.edits, edit{word.Pos().Offset(), word.End().Offset(), len(j.edits) + 1, text, needsPrelude})
}

// startOf gives the place of a statement's first word, after any "!".
func startOf(s *syntax.Stmt) uint {
	if c, ok := s.Cmd.(*syntax.BinaryCmd); ok {
		return startOf(c.X)
	}
	if len(s.Redirs) > 0 && (s.Cmd == nil || s.Cmd.Pos().After(s.Redirs[0].Pos())) {
		return s.Redirs[0].Pos().Offset()
	}
	return s.Cmd.Pos().Offset()
}

// endOf gives the end of a statement's last word, before any ";", "&" or here-document.
func endOf(s *syntax.Stmt) (end uint) {
	switch c := s.Cmd.(type) {
	case nil:
	case *syntax.BinaryCmd:
		end = endOf(c.Y)
	case *syntax.CoprocClause:
		end = endOf(c.Stmt)
	case *syntax.TimeClause:
		if end = c.End().Offset(); c.Stmt != nil {
			end = endOf(c.Stmt)
		}
	default:
		end = c.End().Offset()
	}
	for _, r := range s.Redirs {
		end = max(end, r.Word.End().Offset())
	}
	return end
}

// heeding works out the heed of each statement.
type heeding struct {
	command string
	heed    map[*syntax.Stmt]heed
	// ofCalls takes more ways to test a status into account than are allowed for a pipeline, since most calls hide none.
	ofCalls bool
}

func heedsOf(command string, file *syntax.File, ofCalls bool) map[*syntax.Stmt]heed {
	j := heeding{command, map[*syntax.Stmt]heed{}, ofCalls}
	j.heedLast(leftToCaller, file.Stmts...)
	syntax.Walk(file, func(node syntax.Node) bool {
		j.noteHeeded(node)
		return true
	})
	return j.heed
}

func (j *heeding) heedLast(h heed, list ...*syntax.Stmt) {
	if len(list) > 0 {
		j.heed[list[len(list)-1]] = h
	}
}

// statusIsRead matches what follows a statement, if the next one saves its status or tests it.
var statusIsRead = regexp.MustCompile(`^[\s;]*((local +)?\w+(\[[^]]*\])?\+?=\(?|case +|(if +)?(\[\[?|test|\(\() *)"?\$(\?|\{\?\})`)

var (
	// statusIsUsed matches a statement that has the last status anywhere.
	statusIsUsed = regexp.MustCompile(`^[^;\n]*\$\{?\?`)
	// statusIsPassedOn matches a statement that ends a function or a script with the last status.
	statusIsPassedOn  = regexp.MustCompile(`^(return|exit)( +"?\$\{?\?|[ \t]*($|[;\n#)]))`)
	betweenStatements = regexp.MustCompile(`^([\s;]|#.*)*`)
)

// noteNext looks at what the next statement does with a statement's status.
func (j *heeding) noteNext(s *syntax.Stmt) {
	next := j.command[min(int(s.End().Offset()), len(j.command)):]
	next = next[len(betweenStatements.FindString(next)):]
	switch {
	case s.Negated || statusIsRead.MatchString(next) || j.ofCalls && s.Background: // the last is judged by its status
		j.heed[s] = heeded
	case j.ofCalls && statusIsPassedOn.MatchString(next):
		j.heed[s] = leftToCaller
	case j.ofCalls && statusIsUsed.MatchString(next):
		j.heed[s] = heeded
	}
}

// heedBranches is for an if or a case, whose status is that of the branch that ran.
func (j *heeding) heedBranches(h heed, command syntax.Command) {
	switch c := command.(type) {
	case *syntax.IfClause:
		for ; c != nil; c = c.Else {
			j.heedLast(h, c.Then...)
		}
	case *syntax.CaseClause:
		for _, item := range c.Items {
			if item.Op == syntax.Break {
				j.heedLast(h, item.Stmts...)
			}
		}
	}
}

// noteHeeded must see a node before those inside it.
func (j *heeding) noteHeeded(node syntax.Node) {
	switch n := node.(type) {
	case *syntax.IfClause:
		j.heedLast(heeded, n.Cond...)
	case *syntax.WhileClause:
		j.heedLast(heeded, n.Cond...)
	case *syntax.FuncDecl:
		j.heedLast(leftToCaller, n.Body)
		if regexp.MustCompile(`\btrap (.*[^\w\n$/{-])?` + regexp.QuoteMeta(n.Name.Value) + `\b`).MatchString(j.command) { // cleaning up may fail, and its caller is not told
			j.heedLast(heeded, n.Body)
		}
	case *syntax.BinaryCmd:
		if !isPipe(n) {
			j.heedLast(heeded, n.X)
		}
	case *syntax.Stmt:
		j.noteNext(n)
		h := j.heed[n]
		if h == unheeded {
			return
		}
		switch c := n.Cmd.(type) { // its status is that of the last statement in it
		case *syntax.Block:
			j.heedLast(h, c.Stmts...)
		case *syntax.Subshell:
			j.heedLast(h, c.Stmts...)
		case *syntax.BinaryCmd:
			j.heedLast(h, c.Y)
		case *syntax.TimeClause:
			j.heedLast(h, c.Stmt)
		case *syntax.IfClause, *syntax.CaseClause:
			if j.ofCalls {
				j.heedBranches(h, c)
			}
		case *syntax.CallExpr, *syntax.TestClause:
			if call, ok := c.(*syntax.CallExpr); ok && len(call.Args) > 0 && !slices.Contains(questions, call.Args[0].Lit()) {
				return // unlike an assignment, it drops the status of what it substitutes
			}
			syntax.Walk(c, func(inside syntax.Node) bool {
				if substitution, ok := inside.(*syntax.CmdSubst); ok {
					j.heedLast(h, substitution.Stmts...)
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

// isJudged matches what follows a pipeline that has been here before, as one has that declare -f printed.
var isJudged = regexp.MustCompile(`^[\s;]*braid_judge `)

// judgeStatement has a statement judged if it is a pipeline, or is in the background.
func (j *judging) judgeStatement(s *syntax.Stmt, inner map[*syntax.Stmt]bool) {
	commands := commandsOf(s, inner)
	isPipeline := len(commands) > 1 && !inner[s]
	if s.Background && s.Cmd != nil {
		j.judgeInBackground(s, isPipeline)
	} else if c, ok := s.Cmd.(*syntax.CoprocClause); ok && !inner[s] && len(commandsOf(c.Stmt, map[*syntax.Stmt]bool{})) == 1 && s.Pos().Offset() >= j.noSemicolonsBefore {
		j.hasCoprocess = true
		j.enclose(startOf(s), endOf(s), "{ ", ";"+j.started(c.Stmt)+"}")
	}
	if !isPipeline || isJudged.MatchString(j.command[min(int(endOf(s)), len(j.command)):]) {
		return
	}
	call := "braid_judge unheeded "
	if !s.Background {
		call = fmt.Sprint("braid_judge ", j.heed[s], " ")
	}
	exits := make([]string, len(commands))
	for i, command := range commands {
		call += j.allowed(command)
		exits[i] = fmt.Sprintf(`(exit "${braid_statuses[%d]}")`, i)
	}
	call += ` "$?" "${PIPESTATUS[@]}"`
	before, after := "{ ", "; "+call
	if s.Pos().Offset() < j.noSemicolonsBefore {
		before, after = "{ { ", "; } && "+call+" || "+call
	}
	if strings.Contains(j.command, "PIPESTATUS") { // which the call has overwritten
		after += "; " + strings.Join(exits, " | ")
	}
	j.enclose(startOf(s), endOf(s), before, after+"; }")
}

// noteSubstitution looks for a here-document in $(...) or <(...), after which bash 5.2 loses a semicolon.
func (j *judging) noteSubstitution(substitution syntax.Node) {
	syntax.Walk(substitution, func(node syntax.Node) bool {
		if r, ok := node.(*syntax.Redirect); ok && (r.Op == syntax.Hdoc || r.Op == syntax.DashHdoc) {
			j.noSemicolonsBefore = max(j.noSemicolonsBefore, substitution.End().Offset())
		}
		return true
	})
}

func (j *judging) judgeInBackground(s *syntax.Stmt, isPipeline bool) {
	from, to, input := s.Pos().Offset(), endOf(s), ""
	if s.Negated {
		from = startOf(s)
	}
	switch {
	case len(s.Redirs) > 0 && !s.Cmd.End().After(s.Redirs[0].Pos()):
		to = s.Cmd.End().Offset() // so the shell that waits for it is redirected too, and holds no output open
	case isPipeline, slices.ContainsFunc(s.Redirs, func(r *syntax.Redirect) bool { return r.Op == syntax.RdrIn || r.Op == syntax.DplIn }):
		input = " <&0" // bash lets these read the standard input, and would give the braces an empty one
	}
	if !j.keepsProcessIDs() {
		j.judgeAtExit(from, to, input, s)
		return
	}
	j.enclose(s.Semicolon.Offset(), s.End().Offset(), "", j.started(s))
	if isPipeline {
		j.enclose(from, to, "{ ", "; }"+input)
	}
}

// judgeAtExit is for statements that have a shell of their own. A trap sees that end, even by exit or set -e.
func (j *judging) judgeAtExit(from, to uint, redirection string, list ...*syntax.Stmt) {
	j.enclose(from, to, `{ trap 'braid_judge unheeded `+j.allowed(list...)+` "$?" "$?"' EXIT; ( `, " ); }"+redirection)
}
