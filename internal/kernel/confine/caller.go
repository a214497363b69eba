package confine

// This file tells a function or a script whether its caller tests its status. If the caller does not, a pipeline that ends
// the callee is judged as any other that nobody tests. The word goes in a variable that is set for the one call.

import (
	"fmt"
	"maps"
	"regexp"
	"slices"

	"mvdan.cc/sh/v3/syntax"
)

var (
	// specialBuiltins keep an assignment that comes before them, in sh.
	specialBuiltins = []string{".", "eval", "exec", "exit", "return", "set", "shift", "times", "trap", "unset"}
	pipeOrProcessID = regexp.MustCompile(`[^|]\|[^|]|\$!`)
	functionName    = regexp.MustCompile(`(?m)^\s*(?:function\s+([\w.:-]+)|([\w.:-]+)\s*\(\s*\))`)
)

// noteFiles learns what the command and the job's scripts may call.
func (j *judging) noteFiles() {
	j.heedMatters = pipeOrProcessID.MatchString(j.command) || j.isNested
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
	programs := programsIn(args)
	for i, program := range programs {
		word, _ := constant(args[i])
		text, isJobs := j.files[jobsName(word)]
		if isJobs && isScript(word, text) || j.mayBeUnjudged(word) {
			return true
		} else if slices.ContainsFunc(afterLock(programs[:i+1]), isOtherProgram) || i == 0 && !slices.Contains(launchers, program) {
			break
		}
	}
	return false
}

// mayBeTestedFunction reports whether a call that is tested may be that of a function or a script that this text does not know,
// as the text of an eval knows none of the functions around it. Left untold, it would take over the heed of the whole text.
func (j *judging) mayBeTestedFunction(s *syntax.Stmt, name string) bool {
	return j.callHeed[s] == heeded && !slices.Contains(questions, name) && !slices.Contains(trivial, name) && !slices.Contains(specialBuiltins, name)
}

// tellCallee takes a call and its first word. If the heed does not matter, the script is left as it is.
func (j *judging) tellCallee(s *syntax.Stmt, first *syntax.Word) {
	assignment, need := j.assignmentFor(s), anyShell
	if assignment == "" || !j.heedMatters {
		return
	}
	if name, _ := constant(first); slices.Contains(specialBuiltins, name) {
		need = onlyWithPrelude
	}
	j.edits = append(j.edits, edit{first.Pos().Offset(), first.Pos().Offset(), len(j.edits) + 1, assignment, need})
}

// sourcesBash reports whether a word names one of the job's scripts that needs bash. A script that
// sources it must be in bash from the start, or it would begin again there, with its input already read.
func (j *judging) sourcesBash(word *syntax.Word) bool {
	name, _ := constant(word)
	others := maps.Clone(j.files) // scripts may source one another
	delete(others, jobsName(name))
	return needsBash(judgedScript(string(j.files[jobsName(name)]), others))
}

// assignmentFor gives what goes before a call. It is nothing if the call's status goes on to its own caller.
func (j *judging) assignmentFor(s *syntax.Stmt) string {
	h, program := j.callHeed[s], programsIn(s.Cmd.(*syntax.CallExpr).Args)[0]
	if program == "find" { // it tests the status itself
		h = heeded
	}
	if h == leftToCaller || program == "exec" {
		return ""
	}
	return fmt.Sprint(callerVariable, "=", h, " ")
}
