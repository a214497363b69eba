package ddl

import (
	"errors"
	"fmt"
	"strings"
)

// StagedSuffix ends the name of the table or view that will take a model's place.
const StagedSuffix = "__dbt_staged"

// A Model is a table or a view that a client is rebuilding, as dbt does. It shows the client's other statements, such as
// hooks, what a transaction would. Whoever resolves names heeds it, so it holds through views, macros and the search path.
type Model struct {
	Key   Key        `cbor:"1,keyasint"`
	State ModelState `cbor:"2,keyasint"`
}

// A ModelState says what the model's name means.
type ModelState string

const (
	// Frozen lets statements read the model, but not change it.
	Frozen ModelState = "frozen"
	// Hidden refuses every statement that uses the model. The client can then stage it, and send that statement again.
	Hidden ModelState = "hidden"
	// Staged has the name stand for the one that ends in StagedSuffix.
	Staged ModelState = "staged"
)

// ParseModel reads a state and a name, such as "staged mart.orders". An empty text gives the zero Model, which is no name's.
func ParseModel(text string) (Model, error) {
	if text == "" {
		return Model{}, nil
	}
	state, path, _ := strings.Cut(text, " ")
	schema, name, _ := strings.Cut(path, ".")
	m := Model{KeyOf(Table, schema, name), ModelState(state)}
	if schema == "" || name == "" || m.State != Frozen && m.State != Hidden && m.State != Staged {
		return Model{}, errors.New("write frozen, hidden or staged, and then SCHEMA.NAME")
	}
	return m, nil
}

// Is reports whether a key is the model's, and the model is in a state.
func (m Model) Is(key Key, state ModelState) bool { return m.State == state && m.Key == key }

// Resolve gives the key that a name stands for.
func (m Model) Resolve(key Key) Key {
	if m.Is(key, Staged) {
		key.Name += StagedSuffix
	}
	return key
}

// Refusal is the error for what a Frozen or a Hidden model does not allow. The dbt adapter knows it by its words.
func (m Model) Refusal() error {
	if m.State == Frozen {
		return fmt.Errorf("a pre-hook may not change the model %s, since braid has no transaction that would undo that if the model failed; "+
			"use the strategy delete+insert or insert_overwrite, or give the hook transaction: false", m.Key)
	}
	return fmt.Errorf("the model %s must be staged for this statement", m.Key)
}
