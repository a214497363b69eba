package site

import (
	"slices"

	"braid/internal/base/piece"
	"braid/internal/decide/lead"
)

// programBytes bounds the programs' files that one end of a stream remembers. It holds sixteen of the largest.
const programBytes = 64 << 20

// sentPrograms remembers the programs that have crossed one stream from a lead to a node. Every task carries
// its stage, so without it a program's files would cross once for each slot and each task.
//
// Both ends keep one, and show it the same tasks in the same order. So they remember and forget alike,
// with no word between them. A stage's id covers its program.
type sentPrograms struct {
	files map[piece.ID]map[string][]byte // by stage
	bytes int
}

// omit leaves out of a directive the files that the node has. The lead's own tasks do not change.
func (p *sentPrograms) omit(d lead.Directive) lead.Directive {
	d.Start = slices.Clone(d.Start)
	for i, task := range d.Start {
		if _, known := p.recall(task.Stage); known {
			stage, program := *task.Stage, *task.Stage.Program
			stage.Program, program.Files = &program, nil
			d.Start[i].Stage = &stage
		}
	}
	return d
}

// restore puts them back.
func (p *sentPrograms) restore(d lead.Directive) {
	for _, task := range d.Start {
		if files, known := p.recall(task.Stage); known {
			task.Stage.Program.Files = files
		}
	}
}

// recall gives the files of a stage that has crossed before, and remembers those of one that has not.
func (p *sentPrograms) recall(stage *piece.Stage) (files map[string][]byte, known bool) {
	if stage == nil || stage.Program == nil {
		return nil, false
	}
	if files, known = p.files[stage.ID]; known {
		return files, true
	}
	size := 0
	for _, content := range stage.Program.Files {
		size += len(content)
	}
	if size == 0 {
		return nil, false
	}
	if p.files == nil || p.bytes+size > programBytes {
		p.files, p.bytes = map[piece.ID]map[string][]byte{}, 0
	}
	p.files[stage.ID], p.bytes = stage.Program.Files, p.bytes+size
	return nil, false
}
