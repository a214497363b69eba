package slicing

// This file says whether a side can map a copy's parts in place of its table's splits.

import (
	"fmt"
	"slices"

	"braid/internal/base/piece"
	"braid/internal/base/sqltext"
)

// Copied says what some parts hold of a table's rows.
type Copied struct {
	// Key is the table's column by whose ranges the parts are divided, with the type that it has in them.
	Key piece.Column
	// Names has the parts' name for each of the table's columns that they hold exactly, by its folded name.
	// That name is empty if the table had no value of the column yet.
	Names map[string]string
}

// CopiedBy describes a slice of a copy. The table had the columns then when the slice was begun, and has those now in the reader's pin.
// A later type only widens, which changes no value. A column that the copy would have cast to an earlier type is left out.
func CopiedBy(c piece.Copy, then, now []piece.Column) Copied {
	copied := Copied{Key: c.Key(), Names: map[string]string{}}
	for _, column := range now {
		was, at := columnCalled(then, column.Name), columnCalled(c.Columns, column.Name)
		switch {
		case was < 0 || then[was].Type == `"NULL"`:
			copied.Names[sqltext.Fold(column.Name)] = ""
		case at >= 0 && c.Columns[at].Type == then[was].Type && survivesParquet(then[was].Type):
			copied.Names[sqltext.Fold(column.Name)] = fmt.Sprint("c", at)
		}
	}
	return copied
}

func columnCalled(columns []piece.Column, name string) int {
	return slices.IndexFunc(columns, func(c piece.Column) bool { return sqltext.SameName(c.Name, name) })
}

// StoredFor gives the parts' names for a scan's columns, or says in a user's words why it cannot read them.
func (c Copied) StoredFor(scan *piece.Scan) (stored piece.Stored, why string) {
	if at := columnCalled(scan.Columns, c.Key.Name); at < 0 || c.Names[sqltext.Fold(c.Key.Name)] == "" || scan.Columns[at].Type != c.Key.Type {
		return nil, fmt.Sprintf("its copy by %s was divided when that column had another type", c.Key.Name)
	}
	for _, column := range scan.Columns {
		name, held := c.Names[sqltext.Fold(column.Name)]
		if !held {
			return nil, fmt.Sprintf("its copy by %s lacks the column %s", c.Key.Name, column.Name)
		}
		stored = append(stored, name)
	}
	return stored, ""
}

// WhyNoCopy says why a side can read no copy, whatever its key. It is empty if it can.
// Unlike a recipe, a copy holds none of the side's SQL, so the side may filter and join its rows in any way.
func WhyNoCopy(stage *piece.Stage, number int) string {
	switch side := stage.Sides[number]; {
	case stage.Program != nil:
		return "it runs a program"
	case side.Scan == nil:
		return "it reads the output of an earlier stage"
	case side.Scan.Restricted || stage.Region.Restricts():
		return "it reads columns that must stay in a region"
	case side.IsTagged():
		return "this stage works on its rows at the sites where they lie"
	}
	return ""
}
