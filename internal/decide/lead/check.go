package lead

import (
	"errors"
	"fmt"
	"slices"

	"braid/internal/base/piece"
)

// As in package order, these checks refuse only what a reader could not follow.

// Check says why a lead cannot take the news.
func (n News) Check() error {
	for _, a := range n.Answers {
		if err := a.Check(); err != nil {
			return err
		}
	}
	for _, p := range n.Products {
		if err := p.Check(); err != nil {
			return err
		}
	}
	for _, m := range n.Memos {
		if err := m.Check(); err != nil {
			return err
		}
	}
	return nil
}

// Check says why a driver could not follow the memo.
func (m SavedMemo) Check() error { return m.Memo.Check() }

// Check says why the product cannot be announced.
func (p Product) Check() error {
	if p.Label.Kind == Packed && len(p.Recipe) == 0 {
		return errors.New("a packed part does not name the part that it gives")
	}
	if p.Label.Kind == Verdict && len(p.Recipe) != 1 || p.Label.Kind == Delivery && len(p.Recipe) != 2 {
		return errors.New("a verdict or a delivery does not name the files that it answers")
	}
	return nil
}

// Check says why a node cannot follow the directive.
func (d Directive) Check() error {
	for _, t := range d.Start {
		if !t.sound() {
			return fmt.Errorf("task %d lacks what its operation, number %d, needs", t.ID, t.Op)
		}
	}
	return nil
}

func (t Task) sound() bool {
	computable := t.Stage != nil && len(t.Outputs) > 0 && !slices.ContainsFunc(t.InPlace, func(s piece.Split) bool { return !s.InPlace() })
	switch t.Op {
	case Map, Combine, Reduce:
		return computable
	case Pack, Unpack:
		return computable && t.Product != nil && (t.Op == Pack || len(t.Product.Recipe) > 0)
	case MakeOutline, Judge, Deliver, Rebuild:
		return computable && len(t.Inputs) >= len(t.Outputs) && (t.Op != Deliver || len(t.Inputs) > 2)
	case Reuse:
		return computable && t.Recipe != nil
	case Send, Copy, Trim:
		return len(t.Inputs) > 0
	}
	return t.Op == Confirm
}
