package confine

// This file tells a function or a script whether its caller tests its status. If the caller does not, a pipeline that ends
// the callee is judged as any other that nobody tests. The word goes in a variable that is set for the one call.

import (
	"fmt"
	"regexp"
	"slices"

	"mvdan.cc/sh/v3/syntax"
)

var (
	pipeOrProcessID = regexp.MustCompile(`[^|]\|[^|]|\$!`)
	functionName    = regexp.MustCompile(`(?m)^\s*(?:function\s+([\w.:-]+)|([\w.:-]+)\s*\(\s*\))`)
	// statusIsPassedOn matches what follows a statement, if the next one ends a function or a script with its status.
	statusIsPassedOn = regexp.MustCompile(`^[\s;]*(return|exit) +"?\$\?`)
)

// noteFiles learns what the command and the job's scripts may call.
func (j *judging) noteFiles() {
	j.heedMatters = pipeOrProcessID.MatchString(j.command)
	for name, text := range j.files {
		if isScript(name, text) {
			j.heedMatters = j.heedMatters || pipeOrProcessID.Match(text)
			for _, found := range functionName.FindAllStringSubmatch(string(text), -1) {
				j.library = append(j.library, found[1]+found[2])
			}
		}
	}
}

// mayEndInPipeline reports whether a call may be that of a script, or of a function that another script defines.
func (j *judging) mayEndInPipeline(args []*syntax.Word) bool {
	name, isConstant := constant(args[0])
	if !isConstant || name == "." || name == "source" || slices.Contains(j.library, name) {
		return true
	}
	for i, program := range programsIn(args) {
		word, _ := constant(args[i])
		text, isJobs := j.files[jobsName(word)]
		if isJobs && isScript(word, text) || j.mayBeUnjudged(word) {
			return true
		} else if isOtherProgram(program) || i == 0 && !slices.Contains(launchers, program) {
			break
		}
	}
	return false
}

// tellCallee takes a call and its first word. If the heed does not matter, the script is left as it is, and so needs no bash.
func (j *judging) tellCallee(s *syntax.Stmt, first *syntax.Word) {
	if assignment := j.assignmentFor(s); assignment != "" && j.heedMatters {
		j.enclose(first.Pos().Offset(), first.End().Offset(), assignment, "")
	}
}

// assignmentFor gives what goes before a call. It is nothing if the call's status goes on to its own caller.
func (j *judging) assignmentFor(s *syntax.Stmt) string {
	h, program := j.heed[s], programsIn(s.Cmd.(*syntax.CallExpr).Args)[0]
	if s.Background || program == "find" { // the one is judged by its status, and the other tests it
		h = heeded
	}
	if h == leftToCaller || program == "exec" || statusIsPassedOn.MatchString(j.after(s)) {
		return ""
	}
	return fmt.Sprint(callerVariable, "=", h, " ")
}
